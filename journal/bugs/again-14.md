# again-14: an alert is provisional for a minute, for a jump that is not its own

**Found by** an independent test of the fix of [K11](K11.md).

**It showed** when one gateway reported a door, and another sent its periodic samples every 10 s. The door's alert stayed provisional for 60 s, though it lacked nothing. No alert was missed or late.
The same was seen for a slow sensor's first sample and for a gateway that flushes in several messages. Those alerts kept a `without` beside a complete record.

**Cause.** Every gateway's signs of life go into each report-on-change group, and a gap in any was taken for a jump of the switch's own clock. A flush's first message also began the proof of being live again.

**Fix.** A switch goes by the signs of the gateways that have sent its kind's changes. Being live is proved by the least lag in each 5 s, so a flush's older messages don't count.

**What stays.** After its own gap, or a first sample that is over 2 s late, a sensor that sends once a minute can't show its pace in time. Its next sample may still move the first, so that `without` is true.

**Tests.** `TestChangesGoByTheirOwnGatewaysSigns` and `TestOnlyWhatMayMoveAwaitsLiveSamples`.
