# The order of work on the past

## The problem

A failover or a backlog leaves hundreds of tasks that must read their past. On a large farm that work could keep the edges behind for good ([behind-1](bugs/behind-1.md)), and an alert waited behind all of it.

The figures are single runs of `windsnap bench last-two --seed 101 --turbines N`, with three edges of two cores each. They had eight cores of a virtual machine whose others were busy.
The same load took from 0.7 to 1.4 cores an edge, minutes apart.

| Turbines | Build | Gateways were behind by | Slowest alert |
|---:|---|---|---|
| 48 | Before | 2.3 s. Live samples took under half of the cores, and the past the rest for over 30 s. Tasks trailed the clock by up to 15 s | Not measured |
| 66 | Before | 94 s, and not gaining when the run was stopped | Not measured |
| 66 | A helping that follows the farm, rationed reviews, reads in turn, narrow fetches | 2.9 s | 9.5 s, the only late one |
| 56 | And peeks | 1.5 s | 0.25 s |

The four changes of the third row were not run apart. In virtual time, each but the reads' turns has a test that fails without it. The last two runs kept their data in memory.

## The gate

It let in 256 kB, and then waited for every edge's answer. These gateways made about 15 MB a second for each edge, so it kept up only while an answer took under 17 ms.

| Option | Result |
|---|---|
| A larger fixed helping | Not built. It would be seconds of work for a slow protocol, or a small machine |
| Grow it by half while a round takes under 250 ms | A connection pays for its turn afterwards, so a helping shows a round late. Live messages waited up to 1.1 s |
| What was worked off in the last 250 ms | A live batch waited 0.54 s in one run of 20 |
| **The same for 200 ms** | 0.42 s at most, in 310 runs |

## Who goes first

A task's past costs about 100 ms here, and nearly all of that is warm-up. Ranking by length could not help, since even a plain limit warms up for about 20 s.
But nearly all tasks will find nothing, and the few seconds that they have not judged show that. So each peeks at those, and waits if they lie inside its limits.

Skipping such a task's review was passed over. Its windows would lack the late samples, so a later alert could have a wrong value. With a change of order alone, a wrong peek costs only time.

## Where a backlog's seconds went

`backlog`, seed 8802, was traced with 40 turbines on 12 cores. One late alert's review took 2 ms, and the peek before it 10.2 s. Taking the samples in had about 20 of the edges' 167 processor-seconds, and fetches 53.

| Cause | Change | Test |
|---|---|---|
| A switch's late span reaches to the frontier, and was joined with those of its turbine's other kinds. So 6,780 peeks read 62 s each | Spans stay apart if joining would widen one | `TestASwitchsLongSpanListsNoOtherKindForAsLong` |
| A peek was a whole fetch, and shared the reviews' fifth of a processor | It reads only values, and has no ration | `TestAnAlertIsFoundWhileTheRestOfItsBacklogIsStillComing` |
| A waiting feed unpacked and kept the backlog behind it. At full size, feeds had 2.7 GB | It forgets that as it comes | `TestAFeedThatWaitsKeepsLittleOfABacklogBehindIt` |
| A fetch waited for the repairs of all channels, which took seconds | It has its own made at once | `TestARuleWaitsOnlyForItsOwnChannelsRepair` |
| A task that went first still queued at the log | Its reads overtake those of the last second | `TestHurriedWorkOvertakesOnlyWhatHasWaitedBriefly` |
| Sifting field entries took 9%, and each edge reported up to 20 times a second | While the farm is behind, those entries are not sifted, and reports are 250 ms apart | None |

The changes were not run apart. At full size on 32 cores, the outage's alerts were then all raised within 10.2 and 9.8 s of the return, in two runs. Only the second was checked, and it had no violation.
Peeks that each task made for itself were tried, and lost: a hundred rules on one sensor missed their limit after a failover.

## What is left

Quiet tasks' reviews follow for about 10 s more. Nearly half of their reading is `steady.timings`, which sorts a span again if only some of it came late.

A rule that tests silence, or is split across turbines, can't be judged by a range, and waits its turn as before.
