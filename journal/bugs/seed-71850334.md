# seed-71850334: records don't wait for a step back that only a parted edge sees

**Found by** a sweep of the simulation.

**It showed** as a complete record that got three partial revisions. They had a second run of samples, 40 s too early, and listed that span as `source_restarted`.
It was complete again after 73 s, of which a blackout took 48. The check failed on revision 3, whose span took in a second for which it had only the first run.

**Cause.** An edge could not reach the leader, so it was down in the farm's view. It still took a gateway's samples, and that gateway's clock stepped back.
Only this edge's watches saw the step, and it could not report their waits. The turbine's primary began none until the edge was back, 16 s later.
The samples were listed as late all the same, so the uplink pulled them at once: `AwaitsDates` found no wait.
The pieces went out of order, and `steppedHoles` joins samples that are up to 1 s apart, which gave the span that was too long.

A story showed worse: with a longer cut, the step was never corrected, and an alert stood at a wrong time.

**Fix.** When strays are listed, the primary gives its watches those that came after all that they have had (`source/strays.go`). A pull also respects a wait that the ledger has yet to hear of.

**Tests.** `TestAStepBackIsCorrectedWhileTwoEdgesAreCutApart`, and the seed.

**Cost.** One more read of the other edges' logs for each such listing. The parted edge gets no new offset, so its alerts are first raised at the wrong time, and then moved.
