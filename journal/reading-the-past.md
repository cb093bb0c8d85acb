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

## What is left

`backlog`, seed 8802, with 40 turbines on eight cores, took 35 s to catch up on a minute's outage. 61 alerts were late, and no answer was wrong. The cores were nearly full:

| Work in those 35 s | Share of the edges |
|---|---:|
| Fetches for peeks and reviews | 32% |
| Within all reads, sorting a span again to say which of its times are unverified (`steady.timings`) | 17% |
| Taking samples in | 17% |
| The collector | 10% |
| Reviews' arithmetic | 7% |

Not all of that is needed. The late spans that the ledger listed were 35 s long on average, so each round of peeks read most of the outage again.
The likely cause is that `keep.AddLate` joins a switch's long span with the short ones of its turbine's other kinds. That was not changed.
Since that run, quiet reviews wait until the whole farm has caught up, and not only their own turbine. Its effect has not been measured.

A rule that tests silence, or is split across turbines, can't be judged by a range, and waits its turn as before.
