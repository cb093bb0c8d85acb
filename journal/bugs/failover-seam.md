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

A new connection to headquarters knows of no earlier seam, since a hello has only the spans that are saved. So after a change of leader or a break of the link, a gap is filled first.
`TestKnownANewConnectionFillsAGapOnlyAfterItsSeam` shows that order, as an expected failure. It doesn't play headquarters, which keeps such a silence open only while the gap beside it is.
Seed 68000267 shows it from end to end, in 6 of 7 orders. The lead moves at 91 s, a gap is filled at 118.5 s, and its seam a second later. Revision 1 blames a sensor for one sample, and revision 2 is complete 0.1 s after it.
The fix would be at headquarters: keep such a silence open until a later edition covers it, which needs no memory at the farm.
