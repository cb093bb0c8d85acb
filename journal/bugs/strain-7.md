# strain-7: with no quorum, each new alert copies all the pending ones

**Found by** an independent test under stress. Two of four edges were dead, and twelve storms passed. Each later alert took up to 2.5 s.

**Cause.** The file of notices is encoded and written whole at each change. The list was also encoded for each dead edge, every second.

**Fix.** In part: only edges in reach are told.

**Tests.** None yet.

**Still open.** The file needs appending to. A trial that spaced large saves out gave 1.4 s, but shows a notice before it is on disk, so it was not taken.
