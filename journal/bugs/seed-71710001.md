# seed-71710001: a change is dated on the wrong side of a step back

**Found by** a sweep of the simulation.

**How it shows.** A clock that was 5 s fast is put right in an outage, and the backlog comes in no order. A switch changes just before that and just after, with stamps that the clock shows twice. The second change gets the old offset, so the two change places.

**Cause.** Each change came with periodic samples of its own run, and got the right offset from them. But a last rule kept changes in the order of their stamps and arrivals, and overruled that.
0.5.0 has that rule too, and passed by another shuffle. The first guess, that the other order is the same input, was wrong.

**Fix.** The rule gives way if the periodic samples bear a change's offset out better: by having come with it, or by alone having had its stamp. `TestAChangeGoesByTheRunThatCameWithIt` failed before.

**Its lateness.** Its step lies in a backlog that comes in no order, as in [clock-11](clock-11.md), so it takes three looks that each move samples. Each spent 2 s logging its copies, and then rested for a second more.
The seed was late by up to 0.5 s in 2 orders of 30, and after other changes in 3 of 9, CI's among them. The rest after a look that moved samples now counts from that look's start. None of 20 orders was late.

**Left.** The slowest of those had only 0.3 s to spare. Alerts come up to 7 s later in some orders than in others, which was not traced.
