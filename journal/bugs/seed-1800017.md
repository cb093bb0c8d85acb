# seed-1800017: 2 s of a backlog that was dated again cross the link twice

**Found by** the simulation, with `-draw field,clocks,backlogs,faults,stamps`. It breaks promise 9.

**It shows** when a clock is 8 s fast, and a backlog comes newest first. One message seems on time, so the clock seems put right. 5 s later it has its offset back, and that message moves.
A span of 2 s that headquarters had acknowledged is then sent again.

**State.** Open. The cause in the uplink is not known. The seed also fails without [check-16](check-16.md)'s and [K11](K11.md)'s fixes.
