# whole-disks: after `drop-ledger` with no disk lost, records say `copies_lost`

**Found by** a run under load while mending [spanner-4](spanner-4.md). Every switch was unknown from the new ledger's start until its next report.

**Cause.** A new ledger takes it that most disks have gone with the last. The reason's words now allow for both.

**Tried, and undone,** for a farm of one edge. Its hello described its log, and HQ said in the first configuration that it was the same one, and no old copy. The switches then kept their values.
An independent test put back an image that had been taken with the link down. That log too reached all that HQ had heard of, so records were complete with a switch's old value. A whole log and such a copy give the same input, and a needless partial is the lesser fault.

**Tried,** for several edges. Without the assumption, the story of three edges passes. But its first edge begins the ledger alone, and whole disks that are yet to join look to it like lost ones. To believe them is [tools-9](tools-9.md), with its false alerts. To take the loss back later fails too, since the notices that end each value are in the logs by then.
The new ledger would have to count the old one's edges as away until each has joined or been replaced. The census knows only edges in its view, and [upkeep-1](upkeep-1.md) took five tries to make that start safe.

**Two worlds.** Stop a farm's only edge, copy its disk, and drop its ledger. Or stop it, copy its disk, cut its link, run it while a door shuts, put the copy back, and drop that ledger.
The farm and headquarters then have the same bytes. So the test that wanted the value with no more said was wrong: it would pass only with a wrongly complete record in the second world. The site knows which it has done.

**Fix.** It can say so, with `drop-ledger --same-disk` on every edge. Each edge keeps that word and the farm's size in a file, and commits it to the new ledger. That ledger holds its first configuration back until as many such edges are at work, for up to a minute.
If they are, report-on-change values outlast its start (`Census.WholeAt`), so no notice ends them and none has to be taken back. Otherwise it starts as if disks were lost, so the wait decides no value.
If the word is false and headquarters has heard of entries that the logs lack, it still tells the farm that it was put back.

**Left.** Time from before the new ledger that the logs don't account for is still `copies_lost`, in words that say that the farm can't tell. Only the old ledger knew of earlier losses and standstills, and `source_silent` could be untrue.

**Tests,** in the simulation. `TestSwitchesOutlastALedgerIfTheSiteSaysThatEveryDiskIsWhole` has the old test's two stories with that word, and a change that the first edge has missed. It also has edges that join late, too late, or without the word.
`TestANewLedgerTrustsNoLogThatMayBeAnImage` has the story without it.

**Independent reader: ended, since the old test was wrong.** No farm could pass it and also be right after an image, and the site can now part the two. Without that word, the record's text allows for both.
The replacement was looser in one way: it looked only from 80 s after the new ledger's start, and the old test from 30 s. It now looks at both, and passes.
