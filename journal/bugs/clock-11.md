# clock-11: alerts wait after a field clock's step back

**Cause.** The new run is dated only once it has shown its pace. Until then it is the input of a late or corrected sample, which must keep its time. Promise 7 allows 1 s.

| A first answer takes | An alert in the step's flush of 5 s comes after |
|---|---|
| Three messages | 15.6 s |
| Two that are 2 s apart | 10.6 s |
| Or one flush, in which the first run ends early by just the length of the second (`edge/dating/takeover.go`) | Under 1 s |

**What failed.** The last first went by the last piece to come. In a shuffled flush, some of a kind's sensors then moved and others not, and a record called those silent (62004019).
Without asking that nothing else has come since, it moved part of a right clock's shuffled backlog, in 1 of 300.

**Left.**

- A step between two flushes, or in the last 0.5 s of one, waits for the next. Laying any first message after the old run was not built: a late sample of a right clock would be moved to the present for a while, and could raise an alert there.
- An outage straight after the step puts the answer off until it ends, and a step in a backlog waits for live samples.
- A step of over ten minutes waits 100 s if the farm paces its gateway ([seed-64000146](seed-64000146.md)).
- A clock that is 5 s fast and is put right in a reboot seems only to be late, and takes three flushes of 5 s (seed 71800100). On slow disks, even a prompt move can miss by 0.2 s (71800166).

**Tests.** `TestAnAlertInTheFlushOfAStepBackIsPrompt`, and `TestKnownAnAlertJustAfterAStepBackIsPrompt`, an expected failure.
