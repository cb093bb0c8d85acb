# alert-9: on slow disks, headquarters showed a cleared alert as active again

**Found by** an independent test under stress.

**It showed** with syncs of 1.85 s: 58 to 70 alerts of 90 were raised, cleared, and active again for up to 3.7 s.

**Cause.** An end that the ledger had not yet committed went to headquarters at once. The ledger's next revision, from before that end, then went without it.

**Fix.** The uplink sends a record with any end that is pending, as the farm shows it. It reads those first, so that an end which is committed meanwhile is in one or the other.

**Test.** `TestARevisionKeepsAnEndThatIsPending`.
