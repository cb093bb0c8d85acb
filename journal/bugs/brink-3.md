# brink-3: a backlog of over 10 minutes has every sample dated again

**Found by** an independent test at the limits. 18 turbines sent 11 minutes of backlog, and the leader restarted. 45 s after they had caught up, 6 of 18 alerts were complete, and the edges were full. With two turbines at 100 Hz, looks took an edge to 3,709 MiB.

**Causes.** Any entry that was over 10 minutes old counted as evidence against its clock, so a look dated it all. Each look also read its whole doubt again, and held all of that, eight at a time.

**Fix.**

- Stamps that only rise get an offset only if some lag of over 10 minutes holds. Only that is now evidence (`edge/dating/farback.go`).
- A look reads headers first, and then searches in slices of the samples' own times (`edge/source/search.go`). A resend lies in the same slice as its first copy, so next to nothing is carried from one to the next. The next look goes on from there, if the headers up to that point are the same.
- Looks that do find evidence share one budget, by the samples that they hold.

**Tests.** `TestAnOldBacklogIsEvidenceOnlyIfSomeLagHolds` and `TestASearchInSlicesFindsWhatOneOfTheWholeDoes` hold the short cuts to dating in full. `TestLooksAtAnOldBacklogReadEachSampleAboutOnce` counts decodes and bytes at two sizes.

**Cost.** A look with evidence first reads the headers, and the slices up to that. A message that goes back across two slices is evidence even if it ends with a resend.

**Not built.** Slices of arrival, as looks had. A backlog comes at up to 20 times the clock's pace, so those bound nothing, and each would need the first copies of its resends.

**Left.** A look with evidence still holds all that it dates, and one that is over the budget goes alone. So it is for any turbine that has ever had an offset.
