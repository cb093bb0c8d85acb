# check-29: a recipient for whom the mail server is slow delays the others by 10 s

**Found by** an independent test of the fix of [check-26](check-26.md), which caused it. Release 0.2.0 sent those others nothing.

**Cause.** One connection at a time was held through a whole attempt.

**Fix.** Only the opening of connections takes turns. If the server refuses one while others are open, it waits for one of those to close, which also serves a server with a limit.

**Not taken.** Letting the next attempt begin after a second. Each slow recipient would still cost that, and a slow server with a limit would refuse the rest into their back-off.

**Tests.** `TestASlowRecipientDelaysNoOther` in `internal/hq`, and `TestAMailWaitsItsTurnAtAServerThatLimitsConnections` in `internal/hq/hook`.
