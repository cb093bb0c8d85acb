# final-2: a held-up ping let an old will outrank the next report

**Found by** an independent test of the fix of [change-8](change-8.md), on real processes.

**It showed** when the network held a gateway's packets for 6 s. It reconnected at another edge and reported. Its old ping and close then arrived, and the will held.

**Cause.** Only reports after the old connection's last packet counted, and the ping arrived after the report.

**Fix.** Nothing shows when the old connection ended, or even that it had, so its will gets no time. If a later connection of the same client has reported a sensor under a will of its own, and has not ended, the old will's value for that sensor is left out (`lastvalue/will.go`).
That is right in both histories. If the gateway has moved, its report stands. If it had two live connections and has died, the later one's will comes. It also mends a delayed close where the next report's clock is slow.

**Not taken.** Dating the will just before the later report, as for a delayed close. A gateway that keeps two connections would then get a false alert at the time that it connected.

**Cost.** The gateway's absence between the two connections doesn't show.

**Two worlds.** The will holds if the later connection has said goodbye ([final-1](final-1.md)), or the old one has a change that is dated after its report.
Under another client id no fix is possible: a gateway that has moved, and one of two clients that has died, send the same, and the second one's will is true ([relive-5](relive-5.md)). In all three, the will is [unsure](../unsure-values.md).

**Tests.** The last three of `afterwill_test.go` in `internal/edge/ingest/mqtt`, and `TestAWillIsUnsureIfItsGatewayMayHaveMoved`.
