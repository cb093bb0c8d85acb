# K56: with no quorum, a gateway's silence was held back, and had no record in time

**Found by** the audit, and shown on real processes by an independent check of clients' records.

**It showed** as a `silent` alert that nobody saw until the quorum's return, and whose first record came 304 and 321 s after it was raised.

**Cause.** With no leader, every open hole counted as time in which the farm could not hear. A silence that a backlog then showed was held for a leader, without limit.

**Fix.** A hole in which the edges in reach were listening is now marked so, and the task finds the silence at its true time. That is a guess, since the gateway may be with other edges (`flow/parting.go`).

| The gateway was last heard here | The alert |
|---|---|
| Over 4 s after the edges had parted | Is shown at once, as provisional |
| Before that | Waits for a leader, and is judged on all the logs before anybody sees it. After 3 minutes it is shown all the same |

An edge with no leader now dials headquarters at once if a rule tests `silent`. Headquarters counts the five minutes from the connection's start, so the first attempt, which dialled only when the alert was shown, was still 20 s late.
Channels go on while two edges hear each other, or gateways pause for under 4 s, if some gateway stayed after the parting. At first a lost leader did not count as a parting, and a channel ran past samples that other edges had.

**Cost.** If edges stay parted for over 3 minutes, each part that has gateways raises provisional silences for those of the other parts. They are withdrawn afterwards. A gateway that moves from one part to another during the outage can get one at once.

**Two worlds.** An edge that no gateway stayed with, or that is alone and hears none for 4 s, gets the same input whether every gateway has stopped or they have all gone to the other edges.
It raises nothing, and its rule's coverage lists that time as `unjudged` at once. The silence is raised, at its true time, when the quorum returns. `TestAnEdgeThatHearsNoGatewaySaysThatItJudgesNoSilence` plays both.

On the last edge of three, a gateway's silence was shown 40 s late, and is now shown after 2.0 s. Seeds 310 and 321 of the audit's `no-quorum` have no late record.

**Tests.** `TestGatewaysSilenceIsShownWithoutAQuorum`, `TestSilenceOfEveryGatewayIsShownWithoutAQuorum` and `TestSilenceThatBeginsWithThePartingHasItsRecordInTime`.
