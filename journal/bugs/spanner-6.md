# spanner-6: a farm whose link was up went on accepting a revoked token

**Found by** an independent test of the operator's tools, in three forms. The walk over all routes found the last too.

| When | Cause | Fix |
|---|---|---|
| The restored catalogue lacks the farm, or clashes with its own | Accounts went only with the rules, which that farm must not get | HQ sends the accounts alone, and the ledger carries them to every edge |
| The farm has had no quorum since before a restore | HQ held its accounts back until it had compared the farm's, which took a leader | It asks the lone edge for its own first |
| Such an edge restarts with its link down | Accounts that the ledger could not take were only in memory | They are saved in the file `accounts`, within 0.1 s |

**Tests.** `TestARevocationReachesAFarmThatGetsNoRulesAfterARestore` and `TestNoRouteServesALeaverAtAMachineInTrouble` in the simulation.

**What failed.** The first fix saved them only after a second, and the case stopped its edge sooner.
