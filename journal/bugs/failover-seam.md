# failover-seam: after a failover, first revisions blame a sensor for one sample

**Found by** `windsnap bench site-failure --small --seed 77104`, in one run, on four cores that two other clusters shared.

**It showed** in 2 of 436 alerts. Revisions 1 and 2 of each listed the same 200 ms of one field sensor as `source_silent`, though it had not been silent.
An edge was cut off from the others at that moment, for 3 s. One window ended 0.15 s after the gap, and the other 9 s after. Both records ended complete, the slower 35 s after its window, and no acknowledged sample was lost.

**Cause**, as read from the code. Sensors with their own times begin and end a gap at different moments, so it has a seam on each side, as in [backlog-5](backlog-5.md).
The uplink fills the gap only when both have been sent again, or after 30 s. Headquarters writes a partial record after 10 s. Two kinds of late span left a seam out:

| Late span | Left out | Test |
|---|---|---|
| A stray's | The silence after its last sample | `TestAStrayIsListedWithAllTheSilenceThatItEnds` |
| One that a new primary worked out from its own log | The silence next to samples that only other edges have | `TestANewPrimaryListsAllTheSilenceThatALateMessageEnds` |

**Fix.** Both reach `Closing` beyond their entry on each side.
The uplink could have pulled the seam again by itself. But no cut may want that span any more, and the gap would then wait for ever.

**Not shown.** The fault did not come again before the fix, in two checked runs, or in 42 simulated stories of an edge that is cut off. So nothing proves that the first run had one of these causes. One run after the fix passed.

**Left.** On a busy computer, those three runs' slowest lone records took 24, 39 and 21 s. The 39 s one ended just after a failover, and was complete at its first revision.
In two starved runs, pulls waited for dates, in a doubt that reached back an hour, as one does when a new primary's first message is late.

**Two more causes.** Seed 68000267 showed it from end to end, in 6 of 7 orders.

| Cause | Fix | Test |
|---|---|---|
| A new connection knew of no earlier seam | Headquarters lists them with what it holds | `TestAFarmThatConnectsIsToldOfTheSeamsBesideItsGaps`, `TestANewConnectionFillsAGapOnlyAfterItsSeam` |
| A seam and its gap came in different pieces, so neither showed it | A gap of field samples is filled only after an outdated span next to it, or after 30 s | The seed, in `once_failed.txt` |

The first was a wrong guess at the seed's cause: with it alone, 4 of 4 orders failed. With both, 6 of 6 passed.

**Not chosen.** Keeping such a silence open at headquarters until a later edition covers it. A sample that its sensor really lost gets no later edition, so its record would never close.

**Cost.** Such a gap is filled one or two round trips later.
