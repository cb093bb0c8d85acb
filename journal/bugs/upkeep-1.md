# upkeep-1: a new ledger gave a wrong complete record, false alerts and false reasons

**Found by** an independent test of the operator's tools.

**It showed** after two of three disks were lost, and the ledger was begun again. Doors had the old value that the last edge held, in complete records and confirmed alerts. Acknowledged samples were `source_silent`.

**Cause.** The configuration started the rules and cuts. Only a later relay said that the farm had a past, so until then one log passed for all.

**Fix.** The first configuration of a new ledger says so itself (`Config.Refounded`). The command that starts the farm also sets `LostThrough`.

**Test.** `TestANewLedgerKnowsOfItsPastFromItsFirstConfiguration` in `internal/hq`.

**Cost.** One new field, whose zero replays as before.

**That was not all.** The false alerts still came. A new primary's first carries are dated 2 s back, before the ledger's start, and two carries passed for proof that their log had been at work between them.
So the old value counted as known for 60 ms. A carry that is made after a loss shows no work from before it (`TestCarriesThatAreMadeAfterALossVouchForNoTimeBeforeIt` in `internal/edge/keep`).

**Nor was that.** One run in twelve still failed. Its logs showed a rule that began 140 ms before the ledger's start, since the configuration had come before the first view.
A channel's feed begins about 2 s in the past, and it knew only that values were unknown *from* the loss. So it pushed the old value for the time before that, which a read would have left out. A feed now begins no earlier than the end of a loss (`TestAFeedBringsNoOldValueFromBeforeALoss` in `internal/edge/source`).

**A fourth cause** then showed in 4 of 36 runs. The surviving edge had given a lane away, and its last carry from before that lay within 25 s of its first in the new ledger. The two passed for proof that it had had every change between.
A pause in which the log has stopped now proves nothing (`TestTwoCarriesWithAStopBetweenThemVouchForNothing` in `internal/edge/keep`).

**A fifth** was left in 2 of 60. Their first views had one edge as down. While two logs give no sure answer, a feed goes on by its last values, and it did so even across a loss that was final. It now does not.
That is read from the runs' logs, and the second story of `TestAFeedBringsNoOldValueFromBeforeALoss` shows the fault. A build that delayed the first view did not bring it about in 8 runs.
After that the case passed 90 runs of 90. Repeating the test also showed that a source stage could read just before its keeper had heard of the loss, so it now passes its own word on.
