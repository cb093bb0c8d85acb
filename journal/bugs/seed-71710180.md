# seed-71710180: an alert on old stamps is confirmed, and then withdrawn, when edges fail

**Found by** a sweep of the simulation. It fails on 0.5.0 too.

**How it shows.** A gateway reboots with its clock 40 s slow. Within 6 s one edge's disk is slow and the two others stop. An alert at the stamps' time is provisional, then confirmed with no `without`, and then withdrawn.

**Open.** It was not traced. The seed is expected to fail.
