# alias-races: Sparkplug values went to the wrong sensors around a birth

**Found by** an [independent test](../independent-0.6.0-sparkplug.md).

**How it showed.** Two sessions with other aliases came within moments and out of order, or a message of one had just the next number of the other. That was so in 53 of 240 drawn stories.

**Cause.** A number tied a message to a birth, though each NBIRTH begins the numbers again.

**Fix.** `mqtt/rivals.go`. A message whose timestamp fits two births with other aliases waits, and is then read only where they agree. If it had been read before the other birth came, its samples are made bad. See [sparkplug-births](../sparkplug-births.md).

**Test.** `TestLateDataWithTheNextNumberIsNotReadByOtherAliases`, `TestDataThatOvertakesItsBirthsWithTheNextNumberIsTakenBack` and `TestBirthsThatRaceGiveNoValueToAnotherSensor`.

**What is left.** Until the other birth comes, data that has overtaken it with just the next number gives the same input as any other, and passes. It goes on passing if that birth never comes, if the edge that read it stops first, or if the payloads have no timestamps.

**A reader's verdict: not ended.** If the birth never comes, or the payloads have no timestamps, only the source knows, as in [K20](K20.md). That is a limit, and the value has no mark.
But if the edge that read the data stops, the birth still parts the worlds, and a value stays good under the wrong sensor. What was read by which aliases is only in that edge's memory. The edge that takes the birth would have to find it in the logs.
The expected failures are in `mqtt/known_races_test.go`.
