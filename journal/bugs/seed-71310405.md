# seed-71310405: snapshots wait out a doubt that no edge follows

**Found by** a sweep of the simulation.

**How it showed.** All edges were starved for 30 s. Half a minute after that, a revision still listed field samples as `not_arrived`.

**Cause.** The ledger had a doubt of those samples' times, from just before the lane moved. No watch followed it any more, and the primary ended such a doubt only once it had run out ([left-doubt](left-doubt.md)).

**Fix.** It also ends one whose sources have been on time for 15 s, after the same last look. Alerts are confirmed sooner too.

**A wrong guess** was the uplink's 30 s wait for a seam.

**Test.** `TestSnapshotsWaitForALeftOverDoubtOnlyUntilItsSourceIsOnTime`. The seed showed it on `76032ac1`, and in none of four orders on the code just before the fix, so its passing proves nothing.

**Not done.** A left-over doubt of the kinds that no rule reads still runs out by itself.
