# admin-2: `doctor` failed for good after a machine's address had changed

**Found by** an independent test of the operator's tools.

**It showed** as "can't reach edge3" at its old address, on a healthy farm: after the manual's change of address, or the restore of a backup from before a replacement.

**Cause.** It dialled the address in headquarters' register, which is that of the joining.

**Fix.** It dials the one that the machine's ledger last had, as the service does.

**Test.** `TestTheDoctorFindsAMachineThatHasMoved`, in `internal/cli/install`.
