# ops-14: after HQ's clock had been ahead, farms ignored its requests for their share of snapshots

**Found by** a later test of the operator's tools.

**It showed** after 15 s with the clock an hour ahead. A record that needed another farm's power was partial.

**Cause.** A farm dropped any list of such cuts that was not dated later than the last.

**Fix.** That date now orders lists only within one connection.

**Test.** `TestARelayCountsThoughAnEarlierConnectionsClockWasAhead`, in `internal/edge/uplink`.
