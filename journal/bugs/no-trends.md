# no-trends: a headquarters with no trends refused to replace its first machine, for their sake

**Found by** a test that failed 5 of 36 runs under load.

**How it showed.** Two machines had just joined, and `fleet` showed no problem. The first died. `join --replace` said that it might have the only copy of some trends.

**Cause.** The fix of [upkeep-3](upkeep-3.md) lists the machines that have all the trends. The new ones had not had their first round, and could not have it with the first one dead.

**Fix.** The record also says when there are no trends at all.

**Test.** `TestOnlyTheLastRestoreCounts`, which then passed 96 of 96 runs under the same load.
