# seed-71310051: a span is unjudged though the budget has room

**Found by** a sweep of the simulation.

**How it shows.** A farm has a blackout, an old disk, a full disk, a frozen edge and a mute one, all overlapping. A rule with `silent` then lists 89 s as unjudged. That farm's clocks are right.

**Open.** It has not been traced, so the check may also be at fault.
