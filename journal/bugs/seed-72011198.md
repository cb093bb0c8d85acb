# seed-72011198: a backlog's alerts are confirmed just before its clock proves fast

**Found by** a sweep of the simulation.

**How it shows.** In a blackout, a gateway reboots with its clock 5 s fast. Its backlog comes as the edges start. Alerts in it are confirmed, withdrawn 0.5 s later, and raised again at their true times.

**Likely cause.** The trace shows no doubt of those times until live samples come from the future, and that doubt begins only at those. So the channel's watch must have begun after the jump in the backlog. It then takes only the last entry (`watchLast`), which seemed on time.

**Open.** The watch would have to take all that has arrived since the edges started. That was found too late to be tried.

**Test.** The seed is expected to fail.
