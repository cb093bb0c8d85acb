# lever-6: an edge from a disk image overwrote whole trend rows with parts

**Found by** an independent test of the operator's tools.

**How it showed.** A lone edge was put back from an image that was taken during a period. Headquarters' row went from 443 samples and a maximum of 90 to 143 and 60, for good.

**Cause.** The edge summed its part, and dated that row now. The later row counted, even if its maker had never seen the earlier. A farm then summed its logs again, which no longer had the rest.

**Fix.** Of two such rows, each sensor keeps the values that are of more samples, on edges and at headquarters (`store/clash.go`). The maker still sums the period again, so a row that has rightly shrunk shrinks again.

**Not chosen.** Making no row until the others' have been copied: a lone edge with its link down would have no trends.

**Test.** `TestOnlyARowThatKnewAnotherMayHaveFewerSamples`. The case passes on real processes, with the link up and down.

**Cost.** Headquarters decodes a row that replaces another.

**A revised part.** A row named only the one that it followed, and a higher base passed for knowing all lower versions. So a part that was revised before any other machine had seen it replaced the whole row.
A row now lists the last 64 versions that it comes from (`trend/lineage.go`), and may have fewer samples only than those. The list follows a number that is too great to read, at which earlier releases take the row to end. A row's first two versions have none.
To trust only an equal base needed no list, but would have undone a rightful shrinking on any machine that had missed a revision, for good once the logs had dropped that time.
A void also shrinks no row of a period that disk images have lost part of.

**Tests.** `TestARowThatHasRightlyShrunkStaysSoAndARevisedPartReplacesNoWhole` and `TestAVoidShrinksNoRowWhoseSamplesADiskImageLacks`.
