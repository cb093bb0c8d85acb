# upload-stall: after field gateways' backlogs, a farm uploads next to nothing

**Found by** `fleet-faults` on one farm of [separate machines](../fleet.md), seed 40111, in its first two runs.

**It showed** as a link that carried 0 to 31 kB/s of its 500 for twelve minutes after a blackout, with 60 MB waiting. In the second run, a third of the alerts were still partial ten minutes after the gateways had caught up.

A 2-core edge has one turn for work on the past. Pulls waited for it beyond their call's 10 s, and were made again: one edge had 251 in line.
The uplink counts the pulls that are under way against its second of the link's time, so it asked the other edges for little.

| Cause | Fix | Test |
|---|---|---|
| A look at a backlog's dates reads minutes of samples, takes seconds, and can't be interrupted | Once the farm has caught up, looks have turns of their own | `TestALookDoesNotTakeTheTurnOfPulls` |
| While the farm is behind, the turn rests four times as long as it worked. A freeze of 40 s in mid-turn thus earned 160 s | No rest is over 4 s | `TestAFreezeEarnsNoLongRest` |
| The reading of the cuts rested likewise, and counted its wait for a turn as work. One had slept for seven minutes, so its edge refused pulls for newer cuts | It has the same bound | Only that of the bound |

With these, the same story's records were all complete within a minute of its end.

**Left.** While a farm is behind, looks and pulls still share the turn, and its link carried 7 to 73 kB/s. So a gateway that stays late because the farm holds it back can still keep all records waiting.
Separate turns at those times gave 210 to 475 kB/s on the first stalled farm, but in two runs a third of the gateways then never caught up.
Looks need to be cheaper, and one slow edge should not hold up the others' pieces. The known issue is [backlog-5](backlog-5.md).
