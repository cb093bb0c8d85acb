# retry-7: a late change didn't follow a step that its gateway's periodic samples prove

**Found by** an independent test of the fix of [K11](K11.md), on real processes.

**It showed** in two ways. In a backlog after a step of 10 s forward, the periodic samples moved, and a change among them stayed 10 s late, with its confirmed alert.
And with a flush every 5 s, a change that came 13 s after a 20 s fast clock was put right was dated 20 s early.

**Cause.** The correction moved only sensors that had had an offset of their own, and a change that comes late proves none. A step back was shared only with a change that was on time.

**Fix.** The order within a message tells whose clock a change has. If it was sent between periodic samples of its own source time, it has theirs (`ingest/field/beside.go`). It then takes their offset, forward or back.
The taker logs that fact beside the change, since a backlog's step is proved only later. The correction then moves all of that sensor's changes in the periodic run, and gives it the clock in the ledger, so that a polled copy counts once (`series/beside.go`).

| Also weighed | Why not |
|---|---|
| Every change follows its gateway | Telegraf relays OPC UA with the server's times, and Modbus with its own |
| A change follows if its time lies within its message's | So does one of a right clock, in any message that is longer than the error |

**What failed.** The first version took all samples with one offset for one run, so a clock that was fast, right and fast again moved the changes in between. It also trusted a message that held a step back.
We found both by playing 800 drawn gateways against the code from before.

**Cost.** A notice of about 15 bytes in the log for each such change.

**What stays.** A change with no periodic sample beside it, until another of its sensor has had one: one in a message of its own, or in a long one that is sorted by sensor. A gateway that sends only that has shown nothing of whose clock it is.
And the order can mislead: if a gateway sorts two devices' samples by their times, or holds back the periodic ones by just their clock's error, a right clock's switch gets that offset.

**Tests.** `beside_test.go` in `internal/edge/ingest/field`, and `TestSwitchFollowsTheStepThatItsBacklogProves` in the simulation.
