# The sweep of 0.6.0

    go run ./internal/testbed/seeds 92000000-92002999

Of these 3,000 new seeds, 2,988 passed on 9756b477. Ten were late only, one had a needless mark, and one an untrue reason in a first revision. None lost a sample, or ended with an alert missed or false.
Nine are known issues, and three are new. No check was wrong, and none was changed. Nothing was mended.

| Seed | What fails | The story | It is | Orders that fail | On cbaa4004 |
|---|---|---|---|---|---|
| 92000079 | 68 s late | A clock steps back an hour, 1.5 s before an outage of 70 s | [clock-11](bugs/clock-11.md) | 4 of 4 | 4 of 4 |
| 92000517 | 0.1 s late | A step back, and then two edges are cut from each other | [seed-63100032](bugs/seed-63100032.md) | 4 of 4 | 4 of 4 |
| 92000714 | 1.5 s late | A step back in an outage, on slow disks | clock-11 | 4 of 4 | 4 of 4 |
| 92000841 | 5.6 s late | A step back, 13.6 s after a blackout's first message | [seed-87000011](bugs/seed-87000011.md) | 4 of 4 | 4 of 4 |
| 92000884 | 6.5 s late | A step back of an hour in a blackout, on slow disks | clock-11 | 4 of 4 | 4 of 4 |
| 92000952 | 6.6 s late | A step back of two flushes, in a shuffled backlog | [New](bugs/seed-92000952.md) | 5 of 13 | 6 of 13 |
| 92001189 | 2.5 s late | Starved edges, a full disk and a power cut | [New](bugs/seed-92001189.md) | 5 of 43 | 1 of 43 |
| 92001298 | A needless `farm_restarted`, on 58 ms | One edge comes back just after a blackout | [seed-71321201](bugs/seed-71321201.md) | 4 of 5 | 1 of 5 |
| 92001362 | 1.7 s late | A step back in a silence, under a rolling mean | clock-11 | 4 of 4 | 4 of 4 |
| 92001506 | 0.1 s late | A step back of an hour, 1.2 s before a blackout | clock-11 | 4 of 4 | 4 of 4 |
| 92002316 | An untrue `not_dated`, for 16 s | A reboot, and then an outage | [New](bugs/seed-92002316.md) | 2 of 21 | 0 of 21 |
| 92002321 | 1.6 s late | A step back in a gap | clock-11 | 5 of 5 | 5 of 5 |

Lateness is counted from when the checks want the alert. 92001362, 92001506 and 92002321 were sorted by their scripts and feeds alone. Of 92001189 the cause is not known.

## Had a late change made it worse?

The first 1,000 had six late seeds, where an earlier sweep on cbaa4004, 71 commits before, had four in 2,000. But all six fail there too, and the other 2,000 had four.
Eleven of the twelve fail on both commits, in the same way. The code that 92002316 blames is the same in both.
It, 92001189 and 92001298 fail in more orders now. The counts are too small to tell that from chance, as each seed was picked for failing on the newer commit.

## Why 92000079 shows nothing for 68 s

An alert on old stamps should be shown at once, as provisional. This seed has none, so a story like it was played with other steps, and its alerts were listed 5 s after the step.

| The step back | The rule's age | Shown |
|---|---|---|
| 10 s, 40 s | A minute | A provisional alert, `unverified` |
| 100 s, an hour | A minute | Nothing |
| 700 s, an hour | Over the step | A provisional alert, `unverified` |

So the stamps were older than the rule, as every seed's rules are new. The known issue now says so.

## A seed that had passed before

[71710001](bugs/seed-71710001.md), of `once_failed.txt`, was 0.36 s late on bdc322ff, in 1 order of 4. It is late in 1 of 13 on cbaa4004, and in none of 13 on 9756b477. Any change to the engine can bring such an order back.
