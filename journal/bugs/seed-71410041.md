# seed-71410041: a dead batch gateway's silence is given as `not_dated`

**Found by** a sweep of the simulation.

**Cause.** A batch gateway died, another gateway's clock stepped back on the same turbine, and the farm had a blackout. An edge knew only from memory which kinds come in batches.
After the restart, it took the batches in its log for samples that might yet move.

**Fix.** Only a field gateway's entries count as such (`isUnsent`).

**Test.** `TestADeadBatchGatewaysKindWaitsForNoDates`, which failed without the fix.
