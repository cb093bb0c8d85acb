# seed-71310268: a gateway that is always behind has samples moved from before its step

**Found by** a sweep of the simulation.

**How it shows.** On slow disks, a gateway that sends in no order is seconds behind. Its clock steps back 5 s as an outage begins. A sample from 4 s before the step ends up at a later time, in a span that a first record had called silent. Other partial records don't declare a second of two runs.

**Open.** The cause has not been traced.
