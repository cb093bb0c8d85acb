# seed-71710001: a change is dated on the wrong side of a step back

**Found by** a sweep of the simulation.

**How it shows.** A clock that was 5 s fast is put right in an outage, and the backlog comes in no order. A switch changes just before that and just after, with stamps that the clock shows twice. The second change gets the old offset, so the two change places.

**Cause.** Each change came with periodic samples of its own run, and got the right offset from them. But a last rule kept changes in the order of their stamps and arrivals, and overruled that.
0.5.0 has that rule too, and passed by another shuffle. The first guess, that the other order is the same input, was wrong.

**Fix.** The rule gives way if the periodic samples bear a change's offset out better: by having come with it, or by alone having had its stamp. `TestAChangeGoesByTheRunThatCameWithIt` failed before.

**Left.** In 2 runs of 30 the seed is late only, by up to 0.4 s. Its step lies in a backlog, as in [clock-11](clock-11.md). Alerts come 6 s later in those orders than in another, which was not traced.
