# seed-32000585: a record says `farm_down` untruly

**Found by** a sweep of the simulation. The check refuses that reason for 6 s of one sensor.

**State.** Open, and not diagnosed. The reason came with [K34](K34.md)'s fix.

**Test.** The seed is an expected failure.
