# course-words: a slow fault's course, the event log and the grid report say some untrue things

**Found by** independent tests of an engineer's work and of the pages, on 0.6.0.

| How it showed | Cause and fix | Test |
|---|---|---|
| An `only within` alert got an end, though its value never came back | Any clear passed for a recovery. Under `only within`, the curve must now show it | `TestAFaultThatOutlastsItsOnlyWithinIsGivenNoEnd` |
| The event log lacked a report-on-change backlog from before its sensor's import | That time was left to the sensor's earlier id, though it had none | `TestAHeldBacklogFromBeforeItsSensorsImportCounts` |
| The grid report left out the part of a dip or a stop before a gap of 20 ms | Each gap ended it. A low value now stands across one of under 0.15 s, as between a slower sensor's samples | `TestAMomentsGapSplitsNoDipAndNoStop` |
| A worst value had no caveat for a gap under `only while` | A closed gate leaves no tested value either. A gap of the tested group now counts | `TestAGapUnderAGateIsUnread` |
| A case's plots of an onset and an end lacked the fault's sensor | They ranked streams by a trigger, which a linked snapshot lacks | `TestALinkedSnapshotsPlotsBeginWithItsFaultsSensor` |
| A fault that ended inside its window had no row for that | The page listed only linked snapshots. It now has Cleared | None |

The first two also pass on real processes.

**One member of a group.** A worst value had no caveat for a gap in one member while others were tested. Gaps are now found in each tested sensor's own rows, also under a gate.
A first try went by the holes, and passed its unit test. A story showed that a batch gateway leaves no hole for a time in which it took no samples.
A sensor that is dead for good marks its group's courses, since a worse value may lie there. One member's bad samples don't count.
The tests are `TestAGapOfOneMemberOfAGroupIsUnread` and `TestACourseListsAGapInOneMemberOfItsGroup`. The simulation's check forbade such an `unread` with no fault of the farm, and now demands it.

The loss of a course after a disk image is [course-image](course-image.md).
