# lever-8: an edge that returned after hours overwrote whole trend rows with parts

**Found by** an independent test of the operator's tools.

**How it showed.** One of three edges was away from the middle of a period until the others' logs had dropped it. Rows went from 528 samples to 228 on a third of the turbines.

**Cause, fix and test** are those of [lever-6](lever-6.md). The case passes on real processes, with an edge that boots before its network.
