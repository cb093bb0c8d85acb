# tools-9: after a ledger is begun again, a switch has a value that was changed on the lost disks

**Found by** an independent test of the operator's tools.

**It showed** when one edge was stopped while doors shut, the other two disks were lost, and the runbook's steps followed. Confirmed alerts said that the doors were open, with complete records.

**Cause.** A new ledger hears only from headquarters that it had a forerunner. By then its first carries have restated the old value, and a read looks no further back than a carry.

**Fix.** Once it hears that, each value from before the ledger is doubted, with `copies_lost`, until it is next reported. I first tried to keep the values whose changes a remaining log had surely been given. That failed: the new ledger's own carries passed for the proof. A one-edge farm that is put back from a disk image has no new ledger, and can't tell: that is still open.

**Test.** `TestAValueFromBeforeALedgerThatWasBegunAgainIsUnknown`. `known/cases/disk_image_revives_a_switch.py` is expected to fail.
