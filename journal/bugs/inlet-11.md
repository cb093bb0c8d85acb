# inlet-11: a live gateway that repeats old values waits behind others' backlogs

**Found by** an independent test of the gateways' protocols. A gateway reported 1,500 switches again, with the times of their last changes. Its next alert was 5 to 11 s late.

**Cause.** Each old time is an entry, and the gate charged those as a backlog.

**Fix.** A message that is live but for up to 128 kB of old changes costs nothing at the gate.

**Tests.** `TestOldValuesInALiveMessageAreNoBacklog`.

**Left.** A message with no live entry at all is still charged.
