# whole-disks: after `drop-ledger` with no disk lost, records say `copies_lost`

**Found by** a run under load while mending [spanner-4](spanner-4.md). Every switch was unknown from the new ledger's start until its next report. Mended in part.

**Cause.** A new ledger took it that most disks had gone with the last.

**Fix,** for a farm of one edge, which the runbook sends this way when only its ledger is damaged. Its hello describes its log. HQ knows that it is the same one, and no old copy, and the first configuration says so, with what had been lost before and when the edge was stopped. It is then as after a restart.

**What is left.** A farm of several edges, for which the runbook has this only once disks are lost. The reason's words now allow for both.

**Tried.** Without the assumption, the story of three edges passes. But its first edge begins the ledger alone, and whole disks that are yet to join look to it like lost ones. To believe them is [tools-9](tools-9.md), with its false alerts. To take the loss back later fails too, since the notices that end each value are in the logs by then.
The new ledger would have to count the old one's edges as away until each has joined or been replaced. The census knows only edges in its view, and [upkeep-1](upkeep-1.md) took five tries to make that start safe.

**Tests.** `TestAnOnlyEdgesNewLedgerBlamesItsDiskOnlyIfThatWentBack` in the simulation. `TestKnownANewLedgerOfSeveralEdgesBlamesNoDiskThatIsWhole` is expected to fail.
