# ledger-4: relays filled a slow link, so that no rule reached its farm

**Found by** an independent test of the core.

**How it showed.** At 64 kbit/s, with a turbine off and a flapping rule that saves from all farms, a new rule had not arrived after a minute, and its alert was missed.

**Cause.** Headquarters queued the whole list of open cuts every 2 s, whatever was still queued. A configuration waits for an empty queue.

**Fix.** So does each relay but a connection's first, and a configuration that is due goes before it.

**Test.** `TestRelaysLeaveASlowLinkRoomForRules` in `internal/hq`.
