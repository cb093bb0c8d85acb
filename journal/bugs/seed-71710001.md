# seed-71710001: a change is dated on the wrong side of a step back

**Found by** a sweep of the simulation.

**How it shows.** A clock that was 5 s fast is put right in an outage, and the backlog comes in no order. A switch changes just before that and just after, with stamps that the clock shows twice. The second change gets the old offset, so the two change places.

**Cause.** A change goes by the periodic samples that came nearest to it, which in a shuffled backlog is chance. The other order is the same input, as in [clock-8](clock-8.md).

**Open.** Such a change is `unverified` only because it came late, and dating doesn't mark it, so its rules' coverage need not list it. The seed is expected to fail.
