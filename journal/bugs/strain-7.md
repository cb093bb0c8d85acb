# strain-7: with no quorum, each new alert copies all the pending ones

**Found by** an independent test under stress. Two of four edges were dead, and twelve storms passed. Each later alert took up to 2.5 s.

**Cause.** The file of notices was encoded and written whole at each change. The list was also encoded for each dead edge every second, copied by the link for each new alert, and worked through for its pins every 2 s, under the ledger's lock.

**Fix.** Only edges in reach are told. The file, the link and the pins each keep a cursor into a list of what has changed. The file is appended to, and written whole only when a notice has gone.
A lone alert then took 0.5 s, as it does with no storms, and each edge used half a core, from 1.9.

A trial that spaced large saves out gave 1.4 s, but shows a notice before it is on disk, so it was not taken.

**Cost.** The file has a new version. Earlier ones are still read.

**Tests.** `TestANewNoticeCostsNoMoreAmongTenTimesAsMany`, `TestTheFileOfNoticesKeepsWhatIsPending` and `TestACrashInAnAppendCostsNoEarlierNotice`.
