# backlog-1: a farm never caught up after all its gateways were cut off

**Found by** an independent test under stress.

**It showed** with 90 turbines of thirty sensors, after an outage of 30 s or more. 330 s after the return, 127 of 194 alerts had not shown, and headquarters said `alerting: yes`.

**Cause.** A replay was bounded only in bytes, which is thousands of small batches. Every acknowledgement, sync, beat and waiting pull scanned them all under one lock. Gateways heard nothing, moved, and sent them again.

**Fix.** Nothing that is done for an entry looks at the others, backlogs take turns at a gate, and a farm that is behind says so. See [backlogs](../backlogs.md).

**Test.** `TestAnEntryCostsNoMoreWhenTenTimesAsManyWait` in `internal/edge/keep`, `TestBacklogsGetTheSpareCapacityAndNoMore` in `internal/edge/ingest`, and `TestAFarmThatIsFarBehindIsNotSaidToBeAlerting` in `internal/web`.
