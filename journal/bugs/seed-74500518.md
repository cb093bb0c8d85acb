# seed-74500518: a rightly stamped sample of a backlog is moved 7.5 s early

**Found by** a sweep of the simulation, on the release's code.

**How it shows.** A gateway reboots during an outage, and its clock later steps forward by 8 s. Its first samples after the reboot have right stamps, and are moved as if they were from after that step.

**Open.** It was found too late to be traced. The seed is expected to fail.
