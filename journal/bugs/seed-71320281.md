# seed-71320281: a shared timing marked 1.4 s of samples that came in time

**Found by** a sweep of the simulation.

**Cause.** A turbine's kinds share an entry of a record's `timings` if their spans agree within a second. Each was compared with the first alone, so two could be 2 s apart.

**Fix.** Each is compared with all. **Test:** `TestASharedTimingIsAtMostASecondWiderThanAnyOfItsKinds`.
