# K31: after a clock steps back, an earlier change stays in force, and a hold can be broken

**Found by** reading the design against promise 8.

**Cause.** The two runs of a right or slow clock are merged by time.

**A wrong guess.** We had argued that periodic samples can't decide it, since a second, delayed gateway would send the same. But gateways are told apart, and a delay never gives a sensor other samples for times that it has filled.

**Fix.** When a change is dated before the last, and about where its gateway's periodic samples now are, the edge looks in the logs for two runs of those (`ingest/field/overtaken.go`).
If there are, the change gets the least offset that puts it after the last one. Nothing else moves: a clock that is behind gives no evidence of how far. A fast clock does, and its runs are put in their true order ([check-16](check-16.md)).

**No fix is possible without such samples.** "On" comes stamped 10:00:05, and a second later "off" stamped 10:00:00. If the clock stepped back, the switch is off. If the second message was held up, it is on, and promise 10 says that order doesn't matter.

**What else stays.** A change that comes before three samples of the second run, or at another edge than the last change, or while a clock of its turbine has an offset. The last two could be mended by asking the logs for the last change, which has not been tried. Rules still judge the two runs merged, and records list them as `source_restarted`.

**Tests.** `overtaken_test.go` in `internal/edge/ingest/field`. `TestKnownAChangeAfterAStepBackHolds` is an expected failure.
