# unkept-notification: OPC UA samples were lost a second after they had arrived

**Found by** the audit, in one run of seed 7010 on `20d24ed1`, on four cores that a second cluster shared. One run of seed 7712's blackout showed the same, on the engine of `dde7fac1` and three busy cores.

**It showed** as three of five edges lost power, one after another, from 47.3 s. An edge acknowledged the notifications of 47.2 and 47.3 s, and was still asking for more at 48.3 s.
Every record lacks those two, and lists them as `source_silent`. Promise 10 has them on two disks 1 s after their arrival. They were under a second old when the first edge died. Gateways then waited up to 11 s for their answers.

**Cause.** A message waited in memory for 2 s at a standby, and for 10 s if any status was stale.

**Fix.** At 0.5 s an edge writes what the farm lacks of any message that no writer has said it has in hand. It goes on holding that, since what the farm has may be on one disk.
Writing whatever is not yet on two disks was not built: the second write would wait for the same disks, and double a slow farm's work. While a writer is live, a server that publishes seldom adds up to 1.5 s, or both edges would write all its samples.

**Test.** `TestAMessageIsWrittenWithinASecondThoughTheStandbyDoesNotAnswer` and `TestTheStandbyWritesWithinASecondWhatASilentOwnerHasNot` in `edge/ingest/direct`.
