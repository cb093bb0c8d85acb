# seed-71850334: records don't wait for a step back that only a parted edge sees

**Found by** a sweep of the simulation.

**It showed** as a complete record that got three partial revisions. They had a second run of samples, 40 s too early, and listed that span as `source_restarted`.
It was complete again after 73 s, of which a blackout took 48. The check failed on revision 3, whose span took in a second for which it had only the first run.

**Cause.** An edge could not reach the leader, so it was down in the farm's view. It still took a gateway's samples, and that gateway's clock stepped back.
Only this edge's watches saw the step, and it could not report their waits. The turbine's primary began none until the edge was back, 16 s later.
The samples were listed as late all the same, so the uplink pulled them at once: `AwaitsDates` found no wait.
The pieces went out of order, and `steppedHoles` joins samples that are up to 1 s apart, which gave the span that was too long.

**Fix, not made or tried.** When a field gateway's stray is listed as late, have the primary give it to its watches before a pull can take it.

**Test.** The seed is an expected failure.
