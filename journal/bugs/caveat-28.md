# caveat-28: A QoS 2 message can count twice

**Found by** an independent test of the manual's stated limits.

**Open.** No fix is in force.
