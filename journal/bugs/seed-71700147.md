# seed-71700147: a record blames a clock's step for a gap that is 10 s away from it

**Found by** a sweep of the simulation. It fails on 0.5.0 too.

**How it shows.** A gateway sends each 5 s in no order. Its clock steps back 5 s, and it is then cut off for 70 s. A record lists a sensor's own pause as `source_restarted`, and an earlier revision lists as silent what the farm had at other times.

**Cause.** A gateway that sends every flush in no order is always in doubt. The farm knew a step back only by stamps that went behind the doubt's start, and this one stayed within it.
So the time to which those samples belonged was `source_silent`, and not `not_dated`. The same held for any step just after a gap.

**Fix.** A doubt follows what has come on time within it (`dating/liverun.go`), and a step back over that counts too. `TestAStepBackWithinADoubtBlamesNoSource` failed before.

The `source_restarted` was seen once, in another order of goroutines. It did not show again, and was not traced.

**Open.** In some orders the seed still fails. An earlier revision calls wind speed silent from 30.109 s, and a sample that was taken at 25.158 s counts as lying there.
It is among the first run's last, so it has probably been dated with the second. That was not traced.
