# seed-71700147: a record blames a clock's step for a gap that is 10 s away from it

**Found by** a sweep of the simulation. It fails on 0.5.0 too.

**How it shows.** A gateway sends each 5 s in no order. Its clock steps back 5 s, and it is then cut off for 70 s. A record lists a sensor's own pause as `source_restarted`, and an earlier revision lists as silent what the farm had at other times.

**Open.** It was not traced. The seed is expected to fail.
