# lever-6: an edge from a disk image overwrote whole trend rows with parts

**Found by** an independent test of the operator's tools.

**How it showed.** A lone edge was put back from an image that was taken during a period. Headquarters' row went from 443 samples and a maximum of 90 to 143 and 60, for good.

**Cause.** The edge summed its part, and dated that row now. The later row counted, even if its maker had never seen the earlier. A farm then summed its logs again, which no longer had the rest.

**Fix.** Of two such rows, each sensor keeps the values that are of more samples, on edges and at headquarters (`store/clash.go`). The maker still sums the period again, so a row that has rightly shrunk shrinks again.

**Not chosen.** Making no row until the others' have been copied: a lone edge with its link down would have no trends.

**Test.** `TestOnlyARowThatKnewAnotherMayHaveFewerSamples`. The case passes on real processes, with the link up and down.

**Cost.** Headquarters decodes a row that replaces another.

**What is left,** found by reading. A row names only the one that it follows. If such an edge revises its part before any other machine has seen the first, that revision seems to know the whole row.
Telling it from a row that has rightly shrunk needs more in a stored row, which has not been tried. `TestKnownARevisedPartReplacesNoWholeRow` is the expected failure.
