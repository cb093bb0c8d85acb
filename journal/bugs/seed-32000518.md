# seed-32000518: acknowledged samples cross the link again

**Found by** a sweep of the simulation. It sends 2.2 s of one group again, 17 s after the acknowledgement. Seed 32000253 does so with 0.05 s.

**State.** Open, and not diagnosed.

**Test.** The first seed is an expected failure.
