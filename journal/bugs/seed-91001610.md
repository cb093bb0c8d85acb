# seed-91001610: alerts resume just late after a blackout in which two edges have failed

**Found by** a sweep of new seeds. It fails in 1 order of 11, by 1 or 2 ms. Every answer is right.

**How it shows.** Of five edges, one comes back from a blackout deaf and another mute. One turbine's alerts are shown 3.16 s after the power's return, where 3 s are promised.

**Cause,** as far as the logs show it. The waits add up: 1.45 s until an edge leads, 1.47 s more until the view leaves the two out, and 0.24 s for a gateway to change its edge and send again.
The last leader is the deaf one. A leader waits 0.7 s before it drops several edges (`manyPatience`). A sixth edge is admitted just then. For half a second the leader saw only three of six, which is too few for a view, and that began its wait afresh.

**Fix.** After a blackout, the wait runs meanwhile (`View.AwaitedAfterBlackout`). The view comes 0.4 to 0.7 s sooner, in eight orders.

**Test.** The seed, in `once_failed.txt`. It failed in 2 orders of 6 just before. A story with only the blackout and those two faults was on time in 12 runs.

**What that left.** An independent reader saw it fail by 93 ms at f492755c, with `-order 4`. Printing each of the leader's looks showed three of six edges for 1.2 s.
The sixth counts as a member as soon as it is admitted. But the mesh looked up its members only once a second, and hung up on the new edge until then.

**Second fix.** A call from an edge that is no peer has the mesh look at its next beat. To look at every beat would put the ledger's lock before each heartbeat.
In twelve orders the view now comes 2.2 to 2.5 s after the power, where it took up to 3.0 s. The election's 1.5 s are by design: a second for absent members to say that a log is old, and a tick for each seat's turn.

**Test.** `TestAnEdgeThatIsAdmittedIsSoonInReach`.
