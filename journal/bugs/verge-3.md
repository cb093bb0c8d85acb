# verge-3: a farm that polls Modbus at 100 Hz stays overloaded once it has missed polls

**Found by** a run for [verge-1](verge-1.md), with six reference turbines, the rule of silence, and all machines on two cores.

**How it showed.** With no fault, the edges went from 0.5 to 1.6 cores, and stayed there. After 30 s at a tenth of a core each, 15 of 43 alerts had not been raised a minute later, and 24 in a second run.
It has not been tried with cores for each edge.

**Cause,** from a profile. Tasks' reads took 33%, and sifting late entries 15%. Polled samples are never read as a chain. A poll that the standby makes up is late input, and the work on that probably has more polls missed.

A standby copied a missed poll at the age of 0.5 s, just as the source stage stopped waiting for it. One that did come in time still counted as late, since another session's sample might make a neighbour spare, and each was sifted.

**Fix, in part.** A standby copies as soon as a status shows that the writer has passed that time without it. Polls of a slot have no rivals, and a late one is listed by its header.

| Build | Withheld | Edges' cores before the dip | 60 s after it | Last alerts on time |
|---|--:|--:|--:|--:|
| b130184b | 7% | 0.5 | 1.2 | 14 of 14 |
| b130184b | 9% | 1.7 | 1.5 | 13 of 14 |
| The early copy | 7% | Not noted | 0.7 | 14 of 14 |
| The early copy | 13% | 1.7 | 1.4 | 11 of 14 |
| Both | 7% | 0.4 | 0.7, from 15 s on | 14 of 14 |
| Both, on two cores that other work shared | Not known | 0.5 | 1.4 | 9 of 14 |

Each is one run. The earlier guess that the copy's time made no difference came from virtual time, in which the two waits tie.

**What is left.** The last run did not come back, and was not profiled. Polls are still never read as a chain, which is a third of a calm edge's work.

**The script was wrong too.** It counted an alert as not raised if it was dated over 0.3 s after its heat began, though no edge had polled until then. For Modbus, and only during the fault, it now wants the alert at the first hot poll that the farm has. All six such alerts of the last run were right.

**Tests.** `TestAPollThatOnlyTheStandbyMadeComesWhileTheFarmWaitsForIt` and `TestAnotherEdgesPollIsLateOnlyBehindTheFrontierAndNeedsNoSifting`. `known/cases/found/readers_feed_on_themselves.py`, with `wiring=modbus`, fails only on crowded cores.

**A later try** on two cores came back, with 14 of 14 alerts on time. So the state that stays overloaded still has no profile.
In the calm one, 24% went on reading polls as a group, of which a third was for each sensor's pace after its last poll. To chain polls needs their caveats and their rivals in the chain too, and was not built.
