# seed-43000251: a silence is missed across a lost disk and a blackout

**Found by** a sweep of new seeds.

**It shows** thus. Nothing of a sensor is sent from 45.1 s to 56.5 s, and its `silent` rule raises no alert. One of four edges is dead, another loses its disk at 41 s, and the farm has a blackout at 46.5 s. It fails at ed4d375 too.

**State.** Open. It is not diagnosed, and no fix has been tried.

**Test.** The seed, an expected failure.
