# whole-disks: after `drop-ledger` with no disk lost, records say `copies_lost`

**Found by** a run under load while mending [spanner-4](spanner-4.md). Every switch was unknown from the new ledger's start until its next report. Open.

**Cause.** A new ledger takes it that most disks have gone with the last. The reason's words now allow for both.

**Tried, and undone,** for a farm of one edge. Its hello described its log, and HQ said in the first configuration that it was the same one, and no old copy. The switches then kept their values.
An independent test put back an image that had been taken with the link down. That log too reached all that HQ had heard of, so records were complete with a switch's old value. A whole log and such a copy give the same input, and a needless partial is the lesser fault.

**Tried,** for several edges. Without the assumption, the story of three edges passes. But its first edge begins the ledger alone, and whole disks that are yet to join look to it like lost ones. To believe them is [tools-9](tools-9.md), with its false alerts. To take the loss back later fails too, since the notices that end each value are in the logs by then.
The new ledger would have to count the old one's edges as away until each has joined or been replaced. The census knows only edges in its view, and [upkeep-1](upkeep-1.md) took five tries to make that start safe.

**Test.** `TestKnownANewLedgerBlamesNoDiskThatIsWhole` in the simulation is expected to fail.
