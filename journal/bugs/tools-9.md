# tools-9: after a ledger is begun again, a switch has a value that was changed on the lost disks

**Found by** an independent test of the operator's tools.

**It showed** when one edge was stopped while doors shut, the other two disks were lost, and the runbook's steps followed. Confirmed alerts said that the doors were open, with complete records.

**Cause.** A new ledger hears only from headquarters that it had a forerunner. By then its first carries have restated the old value, and a read looks no further back than a carry.

**Fix.** Once it hears that, each value from before the ledger is doubted, with `copies_lost`, until it is next reported. I first tried to keep the values whose changes a remaining log had surely been given. That failed: the new ledger's own carries passed for the proof.

**Disk images.** A one-edge farm that is put back from an image has no new ledger, and nothing on its disk tells that from a restart. Nor can a larger one whose edges are put back together.
Each edge's health now has its log's last synced stamp and its last four stops. If a stamp that headquarters was told lies in a stop, that log is an old copy (`hq/putback.go`). If as many are as there are copies, the relay says so, and values from before the images are doubted.

**Two worlds.** If nothing has crossed the link since the images were taken, no disk anywhere differs from after a plain restart. Until the link is up, the farm alone can't tell either.
To make every value unknown at each restart would blind gated rules after every power cut. So it is [unsure](../unsure-values.md) after all edges restart, until it is reported or headquarters has compared the logs.
An alert that is raised on the old value meanwhile names the lost time in `without`. Once the link is up, its record says `copies_lost`, and the value is unknown. The alert stands: the same disks would be left had the door stayed open, and then it is true.

**Test.** `TestAValueFromBeforeALedgerThatWasBegunAgainIsUnknown`. `TestASwitchIsUnknownAfterItsFarmIsPutBackFromDiskImages` and `TestAFarmCountsAsPutBackOnlyIfEveryCopyWas`. `TestAGateIsUnsureAfterAllEdgesRestartUntilHeadquartersVouches` plays both worlds.
