# stale-without: a confirmed alert named input as missing that the farm has

**Found by** the audit, `-seed 9100051 -story crawl -features -load 100`, once in 31 runs. Two edges of five crawled from 31 to 54 s, and a third was dead for 5 s of that.
An OPC UA turbine's alert `for 35s` came at 102 s. It was confirmed "without some input, which did not come": a true silence, and 21.6 to 35.7 s, which is the start of its look-back. Records have all 140 samples of that span from the same turbine. Its time and value are right.

That run can't be repeated, so which of these causes it met is not known. The tasks' stories of chance had never looked at `without`. Asked to, 48 of about 1,200 failed.

**Causes.**

1. A review, or a task's new owner, was told of earlier holes as one span a group, and kept the part before its own start. So all from an old hole up to that start seemed missing, and no late span would ever mend it. It needs no fault of an edge, and all but three of those stories passed once it was mended.
2. A task that had judged all its time told later reviews of the holes that it was handed as it started, though their samples had come since.
3. A hole in a run's warm-up is doubted as that run's first moment. The review of that moment stopped short of later alerts that named the hole.

**Fix.** A review is told of each hole. A waiver lists the holes on each side of its successor's start apart, and gives only over four of them as one span, as an alert does. Its format is the same.
A task notes its holes as its front ends. A review goes on to the last alert that names a hole in its warm-up.

**What that left.** A waiver's one span for over four holes was still cut by a later run's start, or by the holes' filling, and what was left might have no hole.
To list every hole would mend that, but a task can have a thousand for each group, and waivers go through the ledger.

The waiver now marks such a span, and the first review that might read some of it reads it all (`doubtJoined` in `flow/holes.go`). That costs one longer review after a failover, for a key that has been restless since those holes.
Six of about 2,400 stories of chance had still failed, such as 163, 344 and 604. They were not traced one by one, and none of the first 800 fails now.

**Test.** `TestAnAlertDoesNotNameTheTimeBetweenTwoHoles`, `TestATaskThatHasEndedDoesNotRecallAHoleThatWasFilled`, `TestAnAlertNoLongerNamesInputThatWasAwayInATasksWarmUp` and `TestFiveHolesThatAreFilledAfterAFailoverAreNotNamed`.
`TestWhateverGoesWrongTheAlertsEndAsInACalmRun` now checks `without` too. The audit calls it `false-without`.
