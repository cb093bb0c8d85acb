# seed-71321201: a switch is unsure as `farm_restarted`, though one edge kept running

**Found by** a sweep of the simulation.

**How it shows.** One edge of three is gone for good, and a second loses its power for 6 s. The third runs on, and hears no gateway for some of that time. A switch is then unsure as `farm_restarted` until its next change. Its value is right, and rules use it.

**Cause,** from the code and the times. An edge takes any part of its own stop in which the farm was deaf for a stop of all edges (`edge/source/restart.go`).

**Open.** The ledger keeps when the farm was deaf, and not whether some edge ran meanwhile. To drop the mark on less than that could hide a change that a true restart had lost.

**Test.** The seed is expected to fail.
