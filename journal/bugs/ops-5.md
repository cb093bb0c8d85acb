# ops-5: after a restore, the others never found a machine that had a new address

**Found by** a later test of the operator's tools.

**It showed** when the restored machine had once been replaced at another address. HQ went on as one machine.

**Cause.** The settings' addresses, from the installation, overrode those that the machine had noted since.

**Fix.** They do so only for its own.

**Test.** `TestOnlyTheLastRestoreCounts`, in `internal/cli/install`.
