# upkeep-1: a new ledger gave a wrong complete record, false alerts and false reasons

**Found by** an independent test of the operator's tools.

**It showed** after two of three disks were lost, and the ledger was begun again. Doors had the old value that the last edge held, in complete records and confirmed alerts. Acknowledged samples were `source_silent`.

**Cause.** The configuration started the rules and cuts. Only a later relay said that the farm had a past, so until then one log passed for all.

**Fix.** The first configuration of a new ledger says so itself (`Config.Refounded`). The command that starts the farm also sets `LostThrough`.

**Test.** `TestANewLedgerKnowsOfItsPastFromItsFirstConfiguration` in `internal/hq`.

**Cost.** One new field, whose zero replays as before.

**That was not all.** The false alerts still came. A new primary's first carries are dated 2 s back, before the ledger's start, and two carries passed for proof that their log had been at work between them.
So the old value counted as known for 60 ms. A carry that is made after a loss shows no work from before it (`TestCarriesThatAreMadeAfterALossVouchForNoTimeBeforeIt` in `internal/edge/keep`).
