# record-512: a complete record's provenance had a span with no markers

**Found by** load under faults on real processes, for a slow sensor just after an import.

**Cause.** A piece had only a gap, between two consecutive samples. Its markers had come, and nothing was missing. But the provenance listed only pieces from which samples are read.

**Fix.** It lists that piece's markers too.

**Test.** `TestMarkersAreListedAroundAPieceThatIsOnlyASliver`.
