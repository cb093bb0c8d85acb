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

**Open.** A worst value has no caveat for a gap in one member of a group, while others are tested: `TestKnownAGapOfOneMemberOfAGroupIsUnread`. A hole doesn't say which sensors it is of, and one that is dead for good would mark every course.
Headquarters once lacked an alert's worst value and links after a disk image. One later run did not show it.
