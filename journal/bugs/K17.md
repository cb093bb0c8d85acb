# K17: a revision gives an untrue `cause_missing`

**Found by** a sweep of the simulation, in seed 6001657. Seed 6000823, which gave an untrue `value_mismatch`, now passes in two orders.

**State.** Open, and not diagnosed.

**Test.** The seed is an expected failure in `known/INDEX.txt`.
It did not show in the last run of those. A change to the code changes a seed's order of events, so that is no sign of a fix.
