# seed-1800017: 2 s of a backlog that was dated again cross the link twice

**Found by** the simulation, with `-draw field,clocks,backlogs,faults,stamps`. It broke promise 9.

**It showed** when a clock was 8 s fast, and a backlog came newest first. One message seemed on time, so the clock seemed put right. 5 s later it had its offset back, and that message moved.
A span of 2 s that headquarters had acknowledged was then sent again.

**Cause.** Snapshots waited for a jump in the times, and not for an offset that had just changed. So they took spans while the message lay in the wrong place. We did not trace why the uplink sent one that had not changed.

**Fix.** A change of offset begins the wait of [K11](K11.md), and snapshots wait up to 35 s for it to be proved or undone.

**Tests.** The seed, with those kinds, and `TestOnlyWhatMayMoveAwaitsLiveSamples`.
