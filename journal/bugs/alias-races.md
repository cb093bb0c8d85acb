# alias-races: Sparkplug values went to the wrong sensors around a birth

**Found by** an [independent test](../independent-0.6.0-sparkplug.md).

**How it showed.** Two sessions with other aliases came within moments and out of order, or a message of one had just the next number of the other. That was so in 53 of 240 drawn stories.

**Cause.** A number tied a message to a birth, though each NBIRTH begins the numbers again.

**Fix.** `mqtt/rivals.go`. A message whose timestamp fits two births with other aliases waits, and is then read only where they agree. If it had been read before the other birth came, its samples are made bad. See [sparkplug-births](../sparkplug-births.md).

**Test.** `TestLateDataWithTheNextNumberIsNotReadByOtherAliases`, `TestDataThatOvertakesItsBirthsWithTheNextNumberIsTakenBack` and `TestBirthsThatRaceGiveNoValueToAnotherSensor`.

**What is left.** Until the other birth comes, data that has overtaken it with just the next number gives the same input as any other, and passes. It goes on passing if that birth never comes, or if the payloads have no timestamps.

**A reader's verdict.** If the birth never comes, or the payloads have no timestamps, only the source knows, as in [K20](K20.md). That is a limit, and the value has no mark. Its expected failure is in `mqtt/known_races_test.go`.

## If the edge that read the data stops

The reader found this not ended: the birth parts the worlds, but what had been read was known only in one edge's memory.

**Fix.** `mqtt/orphaned.go`. The edge that takes a birth with other aliases than the last finds in the logs the samples that came before it and may have been sent after it, and makes them bad.

| Other option | Why not |
|---|---|
| Log each message's timestamp | A second entry in each write. A mark is logged only where samples are older than their message: one in five minutes, or one a message for history and beyond 1 s |
| Make bad all that arrived after the birth's time | It would spoil a backlog that came in order |

The cost: where aliases change behind a relay and the birth goes to another edge, up to 1 s more of right samples may be made bad.

**Test.** `TestDataThatOvertakesItsBirthsIsTakenBackThoughItsEdgeHasStopped` failed before, for live data, earlier samples and history.

**Left, by reading.** The birth's edge may stop too, in the moment before it has looked. The first edge may read more after the birth has come elsewhere, and stop before it hears of that. Data in the same write and millisecond as an earlier birth passes for that birth's own values.

**A second reading.** The case of an edge that has stopped is ended. One of those left is reproduced, and **open**: a relay has connections to two edges, and one reads data after the birth has come to the other, and stops before it hears of that.

## If any edge stops

**Cause.** The duty to look was in one edge's memory, and was done once, for samples that had come before the birth.

**Fix.** `mqtt/claims.go` and `mqtt/orphaned.go`. An edge logs by which birth it reads a device, and when that ends. Each entry names its process, so any edge can tell what was read by the old aliases, whenever that was.
The duty is logged with the birth. Its edge looks at once and at growing intervals for 75 s. Whoever has it in its log looks again after any edge has come or gone, and every ten minutes. What has been made bad is logged, so nothing is done twice.

| Other option | Why not |
|---|---|
| Done once each edge has heard or gone | An edge may hear, end its node and stop before it has taken anything back. And "gone" needs the ledger |
| Suspect every sample whose edge has not heard | It would spoil what another protocol sends of the same sensor |

**Test.** `TestDataIsTakenBackThoughItsEdgeNeverHearsOfItsBirths` and `TestDataIsTakenBackThoughBothEdgesStop` failed before. `TestAStoppedEdgesClaimSpoilsNothingThatAnotherReads` guards the cost.

**Left, by reading.** The duty lasts as long as the logs keep the birth. Data in the same write and millisecond as a birth passes for that birth's own values.

## The missing mark

With no timestamp, nothing can take such a value back. So behind a relay, data by alias whose payload has none is marked `alias_unconfirmed`, unless aliases are declared fixed, and health says so. Sparkplug asks for that timestamp, so few nodes pay.
`TestDataByAliasWithNoTimestampIsMarkedBehindARelay` failed before. Data with a timestamp whose births never come still has no mark: it would have to be on all data.
