# chaos-silence: on an overloaded computer, the small `chaos` dates silences a second late

**Found by** runs of CI on a computer with five times more work than cores.

**How it shows.** The checker calls a dead gateway's silences missed, and others invented that count from about 1.3 s after its death.

**Cause.** Not known. That is right if the last batch came so late, but the checker allows for that only as far as the gateway's log shows it. So it may be the product or the checker.

**Tried.** Six runs that shared two cores, four of them with the generator or the edges stopped around the death, did not show it. Four more on two cores were so starved that they gave no verdict in ten minutes. No failed run's record was kept.

**Open.** The scenario is its expected failure, and passes on a computer with room.
