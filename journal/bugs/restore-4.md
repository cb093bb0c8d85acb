# restore-4: after a restore, `join --replace` founded a second farm

**Found by** an independent test of the operator's tools.

**It showed** with a backup from before the farm's edges had joined. The replacement acknowledged samples alone, and took the link in turns with the real farm.

**Cause.** Only the register decided who founds a farm's ledger, and the restored one had no fellow.

**Fix.** The farm's own health, which now has its edges' addresses, counts too. While HQ has not heard from the farm since a restore, a machine that replaces another never founds. It waits for its fellows to call, and `join` says what to do if they can't.

**Test.** `TestAFarmThatARestoreHasLostIsNotFoundedAgain`, in `internal/cli/install`.
