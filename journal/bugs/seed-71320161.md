# seed-71320161: a limit's alert named input as missing, of which only the arrivals were

**Found by** a sweep of the simulation.

**How it showed.** Under `critical if above 70 | warn if silent for 60s`, a critical alert was provisional for three minutes, and then named 4 s as missing that the farm had.

**Cause.** The farm had had no quorum then, and an edge later went for good. What only that edge heard is a hole for a test of silence. It counted for the rule's other tests too.

**Wrong guess.** It looked like acknowledged samples that had been on one disk.

**Fix.** Such a hole says what it is, and bears only on an alert that is no more severe than the rule's silence (`edge/flow/holes.go`).

**Test.** `TestALimitLacksNothingForTheArrivalsThatAnEdgeTookAway`.
