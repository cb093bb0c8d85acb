# clock-11: alerts wait after a field clock's step back

**Cause.** The new run is dated only once it has shown its pace. Until then it is the input of a late or corrected sample, which must keep its time. Promise 7 allows 1 s.

| A first answer takes | An alert in the step's flush of 5 s comes after |
|---|---|
| Three messages | 15.6 s |
| Two that are 2 s apart | 10.6 s |
| Or one flush, in which the first run ends early by just the length of the second (`edge/dating/takeover.go`) | Under 1 s |

**What failed.** The last first went by the last piece to come. In a shuffled flush, some of a kind's sensors then moved and others not, and a record called those silent (62004019).
Without asking that nothing else has come since, it moved part of a right clock's shuffled backlog, in 1 of 300.

A paced gateway waited 100 s for that answer ([seed-93000813](seed-93000813.md)), and a clock that was put right 10 s ([seed-71990102](seed-71990102.md)). Every step back now has the same.

**Mended** for a gateway that is [declared to send oldest first](../declared-order.md): one message proves the step.

**No fix is possible** for another gateway's wait until two messages have shown one lag, if the farm has nothing for those stamps. A flush comes at 55 s, with stamps of 10 to 15 s and a fault at 14 s.
In one world the clock has stepped back 40 s, and promise 7 wants an alert of 54 s by 56 s. In the other the clock is right, and those samples are late. Promise 6 then forbids any offset, since nothing is evidence of one, and the alert is of 14 s.
Up to the next flush the input is the same, so any answer by 56 s breaks a promise in one of them. The same holds through an outage, and through a backlog, until that ends.

So the farm shows at once what is true in both: a provisional alert at the stamps' time, with `unverified` times. It is withdrawn, and raised at its true time, once the clock has shown itself.
A rule that looks back may have no such alert, if the first run's samples lie among the second's. Nor has a rule that is younger than the stamps.
So in seed 92000079, where a clock steps back an hour 1.5 s before an outage of 70 s, nothing is shown until that ends. A story like it had the provisional alert when its rule was over an hour old.

The same goes for a flush with under 0.5 s of the second run ([seed-71323058](seed-71323058.md)): a few late samples of a right clock look just so.
Seed 91001767 has one sample of it there, and its alert is 74 ms late. In seed 91001016 the step lies in the backlog of a blackout of 150 s, and alerts come at their true times 2 to 3 s after that backlog's end.
Seeds 92000714, 92000884, 92001362, 92001506 and 92002321 are [more of the kind](../sweep-of-0.6.0.md).

**Why no further declaration helps there.** A reader found that the worlds hold, but that a declared order could part them. That is now built, and leaves these.

| The gateway | Why both worlds remain |
|---|---|
| Can send an older sample after a newer one, as from a second queue | The same gateway, with the same true settings, gives that input in both. They differ only in what has befallen it: its clock was set, or a flush was held back. No standing declaration can say which. "Its clock never steps" leaves only the second world, for which the farm's first answer is already right |
| Could be declared, and is not | The farm can't tell it from the first sort. To assume the order would trade a delay for a wrong answer that stays: `TestAWronglyDeclaredOrderDatesLateSamplesByTheirArrival` shows that |
| Is declared, but its sensor paused at the step, in a backlog | The step is proved, but not its size. A step of 12 s with no pause gives the same stamps as one of 20 s with a pause of 8 s, and a backlog's arrivals say nothing. The farm takes the first, as `unverified`, until two live messages show which |

A message that had its own time of sending would be other input. Line protocol has none, and nor do the worlds above. A Sparkplug payload has a time, which dates only changes of quality.

**Two more cases** were found by a second reader, and are now built.

- New values on stamps that the farm has prove a step, if the gateway is declared `never-corrects`.
- Heartbeats that are declared `oldest-first` prove one for a gateway that has only changes.

These remain beside them. The expected failures declare nothing, so their other world is a gateway that corrects.

| The input | The other world |
|---|---|
| `never-corrects`: a shuffled backlog whose pieces don't yet make two runs | The step is proved. But what is still to come may lengthen either run, so steps of many sizes give the same pieces |
| `never-corrects`: within 10 minutes of an earlier step | They are a backlog from before that one. The two runs of one step share stamps, and either may come first |
| Only changes: heartbeats that repeat earlier times exactly | A retry of messages that the farm could not keep, whose changes are new and must keep their times |
| Only changes: heartbeats that go back after an outage, or into a pause | The backlog of a smaller step, or of none |
| Only changes: heartbeats that go back by less than their flush and 2 s | The step is proved, but both runs have the change's stamp in that flush |
| Only changes: a change before the next heartbeat, or with none | It was held up, since the order is each sensor's own. If it lies before its sensor's last, that is a step of 40 s with no delay, or of 30 s with one of 10 s |
| Only changes, and `never-corrects` | Changes and heartbeats cover no stretch, so any new one may be late |

**Tests.** `TestAnAlertInTheFlushOfAStepBackIsPrompt`, and `TestAnAlertOnOldStampsIsProvisionalAndUnverifiedInBothWorlds`, which plays both.
`TestKnownAnAlertJustAfterAStepBackIsPrompt` and `TestKnownNoAlertWaitsForAClock` are the expected failures. `simulation/inorder_test.go` and `final_test.go` play the same stories with each declaration, and they pass.

**A reader's verdict: ended.** What a declaration can part is built. In the rest the farm shows a provisional, `unverified` alert, which is true in both worlds. The second table was judged by reading, and no test plays its worlds.
