# seed-71321201: a switch is unsure as `farm_restarted`, though one edge kept running

**Found by** a sweep of the simulation.

**How it shows.** One edge of three is gone for good, and a second loses its power for 6 s. The third runs on, and hears no gateway for some of that time. A switch is then unsure as `farm_restarted` until its next change. Its value is right, and rules use it.

**Cause.** An edge takes any part of its own stop in which the farm was deaf for a stop of all edges (`edge/source/restart.go`). Headquarters ends that mark once two edges have shown their restarts, and here only one has any.

Seed 24900064 shows it in 7 orders of 8. One edge is cut off, and the others restart 8 s apart. Headquarters vouches up to the first restart, and the farm is deaf in a later part of the second edge's stop.

In seed 92001298 all five edges do restart, but one 0.3 s after the rest. For a moment its table has the last 39 ms of its own stop as deaf too, and it takes those for the farm's stop. A complete record keeps that mark, on 58 ms.

**Open.** Headquarters could vouch as soon as another edge's log shows that it ran through the stop. That was dropped on paper. If that edge was cut off, and the other two are put back from images, its ledger knows nothing of their last changes.
The mark is then right until both have been compared. To tell that case from this one, headquarters would have to know that a census has made up for the edge which is gone.

**Test.** `TestKnownOneEdgesRestartIsNotTheFarms` is expected to fail.
