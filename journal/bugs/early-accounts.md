# early-accounts: an edge that restarted with no quorum forgot a revocation

**Found by** the walk over all routes at machines in trouble. A lone edge had heard of a revocation from HQ. It then lost its link and restarted, and served the token again.

**Cause.** Accounts that the ledger could not yet take were only in memory.

**Fix.** They are saved in the file `accounts`, and count while the ledger's are older.

**Test.** `TestNoRouteServesALeaverAtAMachineInTrouble` in the simulation. Its first draft cut the link too soon: an edge with no quorum dials HQ only after 30 s.
