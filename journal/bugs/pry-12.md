# pry-12: a short freeze of a bridge's edge makes Sparkplug switches unknown

**Found by** an independent test of the latest fixes.

**How it shows.** The bridge's edge is frozen for 10 to 15 s, and wakes before the node's rebirth at another. Switches are unknown for 16 s, and holds miss alerts. It is what the fix of [cable-7](cable-7.md) leaves: kills and longer freezes pass.

**Cause.** The edge that woke logged the numbers of what had lain unread, after the farm had doubted its births. The next edge went on from the last of those, and took that doubt for a death.

**Fix.** A number has a hash of its message. The next edge finds the first message that the bridge has sent again, and goes on from the one before it (`mqtt/moved.go`). So it doesn't matter how far, or when, the last edge read on.

**The same mistake elsewhere.** With over 127 messages read on, the numbers seemed to have a gap. A birth less than 30 s before a move kept its doubt, whose start is rounded to a millisecond.
A freeze of 4 s, in which the bridge stays, also missed the alerts: see [starved-rebirth](starved-rebirth.md).

**Not chosen.** Dating those numbers at the start of the freeze. An edge that is cut off reads on too.

**Tests.** `TestASwitchIsKnownThoughItsBridgesLastEdgeReadsOnAfterAnAbsence`. On real processes, with Mosquitto, freezes of 4, 10 and 15 s failed before, and pass.

**Cost.** A CRC of each bridged message of a node that has switches.
