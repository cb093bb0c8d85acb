# unkept-notification: OPC UA samples were lost a second after they had arrived

**Found by** the audit, in one run of seed 7010 on `20d24ed1`, on four cores that a second cluster shared. One run of seed 7712's blackout showed the same, on the engine of `dde7fac1` and three busy cores.

**It showed** as three of five edges lost power, one after another, from 47.3 s. An edge acknowledged the notifications of 47.2 and 47.3 s, and was still asking for more at 48.3 s.
Every record lacks those two, and lists them as `source_silent`. Promise 10 has them on two disks 1 s after their arrival. They were under a second old when the first edge died. Gateways then waited up to 11 s for their answers.

**Cause.** Not diagnosed. An edge acknowledges a notification before it is stored, so only speed keeps that promise.

**Test.** `go run ./audit -seed 7010 -fail-on acknowledged-but-lost`. It depends on timing, and may not show on an idle computer.
