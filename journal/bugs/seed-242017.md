# seed-242017: one silence gives two confirmed alerts

**Found by** a sweep of new seeds.

**It shows** thus. Two confirmed `silent` alerts are of one episode. The seed has stalls and clears by hand, and fails in about one order of five. It fails at ed4d375 too.

**State.** Open. It is not diagnosed, and no fix has been tried.

**Test.** The seed, an expected failure.
