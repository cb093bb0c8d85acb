# check-29: a recipient for whom the mail server is slow delays the others by 10 s

**Found by** an independent test of the fix of [check-26](check-26.md), which caused it. Release 0.2.0 sent those others nothing.

**Cause.** One connection at a time was held through a whole attempt.

**Fix.** Only the opening of connections takes turns. A message that fails beside others, for any reason but its recipient, is tried again as those end, one at a time. That serves a server with a limit.

**What failed.** At first only a refused connection was tried again so. An independent test had its server state the limit after the greeting, and 20 recipients then went into their back-off together: the last was told after 65 s.

**Not taken.** Letting the next attempt begin after a second. Each slow recipient would still cost that, and a slow server with a limit would refuse the rest into their back-off.

**Tests.** `TestASlowRecipientDelaysNoOther` in `internal/hq`, and `TestAMailWaitsItsTurnAtAServerThatLimitsConnections` in `internal/hq/hook`.
