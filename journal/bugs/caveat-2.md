# caveat-2: after a failover, OPC Classic's bad quality counts as good

**Found by** a run of the limits that the manual admitted.

**How it showed.** A gateway sent quality 192, and then 0 for a failed probe. At the next edge, that raised a confirmed alert.

**Cause.** Each edge learned a gateway's dialect in its own memory.

**Fix.** The ledger keeps it (`state/note.go`). It counts on the taker at once, and is committed when there is a quorum.

A 0 that came before the first 192 of its own write was still good. Each write's zeros are now settled at its end.

**Tests.** `TestQualityZeroIsGoodUnlessItsGatewaySpeaksOPCClassic`, whose writes go to two edges in turn, and `TestQualityZeroIsBadIfTheRestOfItsWriteIsOPCClassics`.

**Cost.** A new field in the ledger. See [anew-6](anew-6.md) too.

## Before the dialect shows

Zeros in earlier writes than a gateway's first other number stayed good, with no mark.

**Two worlds.** Until that number comes, a sound OPC UA gateway and a Classic one whose probes have all failed send the same. So rules use those samples, and their alerts, coverage and records are unsure as `quality_unknown`.

**Fix.** The log says which samples rest on that guess, and whose they are (`series/guess.go`). The ledger says which turbines and kinds have any. At a turbine's first sample with a Classic number, any edge logs a notice, which makes the last day's bad (`field/guess.go`).
It is flagged as a void, so rules judge again and records get a revision. Older samples keep their mark, as do those that the logs have dropped.

**Tests.** `TestQualityZeroIsUnsureUntilItsGatewayShowsItsDialect` plays both worlds. `TestAnOPCClassicGatewaysVeryFirstZeroIsBad` was the expected failure.

**A wrong guess.** The notice first reached back an hour, since the logs were thought to hold that much. With logs of 40 s, on real processes, it made a complete record partial, with 41 of its 136 samples, and cut a sound sensor's trend from 173 samples to 20.
It counted as emptying its span, as a move of samples does, so what the logs had dropped was taken out. It now empties nothing, and no void shrinks a trend whose samples a budget has dropped.
Its tests are `TestZerosOfHoursAgoBecomeBadToo` and `TestAVoidShrinksNoRowWhoseSamplesTheLogHasDropped`.

**No fix is possible for what is left.** Until that number comes, a Classic gateway's false alert stands, with the mark. `TestKnownAnOPCClassicGatewaysOnlyZeroIsBad` is the expected failure.

**Cost.** An OPC UA gateway that writes its status as a decimal number has that mark until its first other status. One note in the ledger for each of its turbines. A Classic gateway's first other number has up to a day of that turbine judged again, once.

**Not chosen.** Reading such a 0 as uncertain: a sound gateway would then raise no alert. Voiding the samples and logging them again: that reads an hour of logs inside a write, and races with a correction of their times.
