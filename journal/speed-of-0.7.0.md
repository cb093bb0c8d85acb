# The speed of 0.7.0 on its bad days

## The question

Where does the time go in `site-failure --twin`, `backlog` and `stages` at full size, and what did each round of changes gain?

## Method

Each run had 90 turbines and ten edges, on a 32-core AMD EPYC virtual machine that ran nothing else. [side-by-side](../experiments/side-by-side/run) gave each farm 14 to 18 cores, which its 20 threads shared with its generator, link and headquarters (HQ).
So the edges had less than their two cores each: in a catch-up the generator takes about four of the farm's. All runs used `--until-lone`.

Shares are percent of the farm's cores, up to the 90%: in **u**ser code, in the **k**ernel for sockets and files, waiting for the **d**isk, and **i**dle.
All edges are alike, so the machines that can be told apart are the gateways. Times are in seconds.

## Before

Commit d11657e6, seed 77111, one run each. `stages` shared its cores with `backlog`'s check for part of its catch-up.

| Phase | Limit, and how it is counted | Half; 90%; last | u, k, d, i | Link busy | Why the last were last |
|---|---|---|---|--:|---|
| `site-failure --twin`: 680 lone pictures | 0.5: a crossing, the gateways' last batch and one more | 0.61; 1.16; 14.3. The 99% is 4.5 | 61, 20, 1, 17 | 89% | Faults. The four slowest ended within 9 s of an edge's cut-off. A line gateway waited until a failed holder was dropped, and late spans crossed three times |
| `backlog`: batch gateways caught up | 3 to 4: a minute's samples at 0.5 µs each, on 18 cores | 12; 13; 13 | 72, 18, 2, 7 | 58% | None stands out |
| Sparkplug gateways | The same | 9; 11; 12 | The same | | The same |
| Line gateways | The same | 22; 23; 26 | The same | | More work: they have most of the bytes, and send 500 ms for each round trip of a full edge |
| `stages`: batch gateways caught up | 8: twice `backlog`'s, for an outage as long and a second storm | 36; 96; 145 | 81, 13, 1, 5 | 28% | Work that grew with lateness: dating, and reads the long way |
| Sparkplug gateways | The same | 0.6; 25; 119 | The same | | The same |
| Line gateways | The same | 103; never; never | The same | | Those that send live samples first never got an answer quick enough to send anything else |

Both catch-ups are bound by processors, and the pictures by their tail. So the work went to less for each sample, and to not waiting for a failed holder.

## Each round of changes

A row's two builds took turns on one seed, once each. Many changes landed between them, so **no row is one change's own gain.** Those are in [answering-without-a-holder](answering-without-a-holder.md), [one-crossing](one-crossing.md), [flat-reads](flat-reads.md), [the-gate](the-gate.md), [backlogs-beside-live](backlogs-beside-live.md), [late-readers](late-readers.md) and [calm-cost](calm-cost.md), mostly as counts or virtual time.

| Builds, and seed | Scenario | Figure | Before | After | Checked |
|---|---|---|---|---|---|
| d11657e6 and d903495c, 77121, with profiles on. The host withheld 3 to 11% from the first | `site-failure --twin` | Lone pictures: p99; slowest; over 0.8 s | 8.7; 15.0; 166 | 1.23; 5.8; 47 | 1 late alert, and none |
| | | Edges' cores | 7.25 | 7.05 | |
| | `backlog` | Last alert; caught up; calm again | 27.7; 32.2; 35 | 18.0; 20.2; **70** | 40 and 21 late alerts |
| d903495c and 70ec3143, 77131 | `site-failure --twin` | Lone pictures: p99; slowest; over 0.8 s | 1.29; 4.3; 40 | 1.22; 3.5; 42 | No violation |
| | | Edges' cores | 6.35 | 5.87 | |
| | `stages` | Last held alert; caught up | 172; 148 | 167; 63 | No |
| | | Slowest live alert; edges' cores | 17.3; 9.6 | 0.9; 8.0 | |
| d11657e6 and 35c90b82, 77141. The host withheld 4 to 10% from the first | `slow-edge --twin` | Slowest lone picture; slowest lone alert; edges dropped | 3.3; 1.03; 2 | 2.3; 0.62; 1 | No |
| | | Slowest storm picture; edges' cores | 6.8; 8.4 | 2.3; 6.95 | |
| | `last-two` | Slowest lone picture; slowest storm picture; an edge's peak MiB | Its gateways never caught up | 6.5; 19.0; 3,139 | No |

With neither change, 0.6.0 and d11657e6 took turns on seeds 77112 and 77113. `storm`'s slowest picture took 0.49 and 0.50 s, against 0.51 and 0.50. `ingest` did 6.4 and 6.4 M samples a CPU-second, against 6.4 and 6.1.

## Against 0.6.0

[The manual](../docs/performance.md#against-060) has the figures: cbaa4004 and 38d26d26 took turns at `bad-days`, 0.6.0 first, both under 38d26d26's test bed, on seeds 78211 to 78213. The host withheld 0.3% of the cores in 0.6.0's first turn, and under 0.1% otherwise. Later fixes to the engine were not timed.
The script's limit was cut from 495 to 480 s, to save machine time. **No check of `backlog` ended within it,** for either release. Nothing crashed.
The checks that are missing ran out of time. `stages` shared its cores with `backlog`'s last 140 s and, at low priority, its check. Alone on them, an earlier commit caught up in 63 s, so it lies near a cliff.

38d26d26 was worse than 0.6.0 in these, of which none was traced:

| Scenario | Figure | 38d26d26 | 0.6.0 |
|---|---|---|---|
| `backlog` | On 78213: last alert; caught up; edges' cores | 13.8; 17.6; 2.94 | 12.8; 17.1; 2.86 |
| | On 78211: calm again | 55 | 25 |
| | Slowest lone picture | 69.4, 67.3, 69.1 | 68.8, 66.6, 71.4 |
| `stages` | Last held alert | 169, 169, 172 | 165, 169, 163 |
| | Slowest storm alert at the farm | 212, 166, 131 | 77, 194, 125 |
| | Slowest alert of class `other` at the farm | 212, 191, 233 | 93, 204, 198 |
| | Slowest lone alert at HQ | 129, 160, not there when the run ended | 234, 234, 225 |
| | On 78212: an edge's peak MiB | 2,569 | 2,488 |

### What the fixes since ab8f1b92 changed

ab8f1b92 took turns with 0.6.0 on seeds 77151 to 77153, and the host withheld under 1%. The seeds, machine and test bed differ, and 0.6.0's own p99 with twins was 78, 9.3 and 5.0 s then, against 137, 86 and 3.2. So these show no one fix's cost.

| Scenario | Figure | ab8f1b92 | 38d26d26 | Reading |
|---|---|---|---|---|
| `site-failure --twin` | Lone pictures' p99 | 1.65, 1.30, 1.13 | 1.27, 1.38, 1.33 | Level |
| | The slowest | 4.3, 2.6, 2.2 | 3.1, 1.9, 2.8 | Level |
| | Those over 0.8 s, of 680 | 38 to 56 | 57, 77, 49 | Perhaps more |
| | Edges' cores | 5.8, 6.0, 5.9 | 6.2, 5.8, 6.0 | Level |
| | An edge's peak MiB | 1,201, 1,837, 1,285 | 1,191, 1,191, 1,138 | Less |
| `backlog` | Last alert | 14.2, 16.4, 14.1 | 14.9, 13.3, 13.8 | Level |
| | Caught up | 16.8, 18.1, 17.3 | 18.0, 17.8, 17.6 | Level |
| | Calm again | 20, 20, 120 | 55, 20, 20 | Level |
| | Violations, all of lateness | 25, 21, 22 | Unchecked | |
| `stages` | All gateways caught up | Never | Never, 153, never | Better: nine in ten line gateways within 180 s in every run |
| | Batch and Sparkplug gateways | 35, 68, 41 | 40, 20, 47 | Level |
| | Slowest `live` alert | 6.6, 28, 7.0 | 18, 1.5, 6.3 | Level |
| | An edge's peak MiB | 1,965, 2,249, 1,872 | 2,139, 2,569, 2,240 | Perhaps more |

### Where the time went

This is ab8f1b92 on seed 77151:

| Phase | Limit | Half; 90%; last | u, k, d, i | Link busy | Why the last were last |
|---|---|---|---|--:|---|
| `site-failure --twin`: 680 lone pictures | 0.5 | 0.59; 0.77; 4.3. The 99% is 1.65 | 59, 20, 1, 20 | 94% | Faults: the four slowest ended within 0.7 s of an edge's failure, and three have a switch |
| `backlog`: batch and Sparkplug gateways | 3 to 4 | 7 to 8; 8 to 9; 9 | 74, 17, 2, 8 | 71% | None stands out |
| Line gateways | The same | 15; 16; 17 | The same | | More work, as before |
| `stages`: batch and Sparkplug gateways | 8 | 0.4; 19; 35 | 82, 13, 1, 5 | 45% | Not traced |
| Line gateways | The same | 78; never; never | The same | | Probably those that send live samples first, on full edges |

## The other days

cbaa4004 and 2e1c9a0c took turns at `other-days`, 0.6.0 first, both under 2e1c9a0c's test bed, on seeds 78201 to 78203. The host withheld 0.7% of the cores in 0.6.0's first half, which had all its storms and its first two `site-failure` runs, and under 0.1% otherwise.
[The manual](../docs/performance.md#against-060) has the main figures, and these are the rest. **Bold** is worse than 0.6.0 on its seed.

| Scenario | Figure | 2e1c9a0c | 0.6.0 |
|---|---|---|---|
| `single` | Slowest picture | 0.45, **0.47, 0.48** | 0.46, 0.44, 0.46 |
| | Slowest alert at the farm, ms | 33, **53**, 49 | 39, 34, 49 |
| | Edges' cores | 1.16, 1.15, 1.19 | 1.17, 1.16, 1.21 |
| | An edge's peak MiB | **344, 341, 340** | 314, 323, 326 |
| `storm` | Slowest alert at the farm | 0.41, **0.40**, 0.28 | 1.30, 0.38, 0.72 |
| | Edges' cores | 1.45, 1.51, 1.54 | 1.83, 1.66, 1.67 |
| | An edge's peak MiB | 354, 353, **370** | 363, 360, 348 |
| `site-failure` | Slowest lone picture | 5.9, 7.0, 5.9 | 34, 55, 12.4 |
| | Slowest lone alert at the farm | 5.4, 5.5, 6.1 | 9.8, 6.4, 6.3 |
| | Edges' cores | 5.1, 5.2, 4.9 | 6.3, 6.6, 5.6 |
| | An edge's peak MiB | 1,080, **1,519**, 1,245 | 1,366, 1,345, 1,445 |

Nothing crashed, and 2e1c9a0c broke no promise but 7. 0.6.0 broke promise 6 once, in `site-failure` on 78202, which was not traced. Its check on 78201 ran out of time.
A calm day has not gained: 0.6.0's p99 was 0.47 to 0.55 s at its release, on other seeds, and is level with 2e1c9a0c's here.

## What stands in the way

| Goal | Now | Measurement |
|---|---|---|
| Lone pictures in 0.8 s | 1.3 to 1.4 | 49 to 77 of 680 take longer. On ab8f1b92, nine of the twelve slowest had a switch. The link is 94% busy. They were [not traced at full size](answering-without-a-holder.md#what-stands-in-the-way) |
| `backlog` in 6 s | 13 to 18 | The cores are 8 to 9% idle. A backlog's sample costs [1.7 µs, against 0.5](the-gate.md). An edge had 0.8 cores, so ten separate machines should be quicker, which was not tried |
| `stages` in 15 s | 153 at best | The cores are 8 to 9% idle. Before the last fixes, the ledger took 15% of the edges' time and fetches 14%, with [about nine reviews a task](backlogs-beside-live.md#what-stands-in-the-way) |
| `site-failure` on 3 cores | 6.0 with twins, and 5.1 without | [Messages, syncs, the scheduler, parsers and codec](calm-cost.md) take over 2 before any rule runs |
| `last-two`'s survivors under half of their cores, and 5 GB | 3.1 to 3.4 of 8, and 3.1 GB | One unchecked run, averaged over its whole story |

`after-overload` and `long-backlog` were not run at full size.

## The check

A run with `--until-lone` was silent for 100 s while it asked for 200 of the storm's pictures, and its check then held all 6,030 at once. HQ surveys the whole farm to answer for each that has no record yet.
The check now judges one picture at a time, as of the revision that was listed before the snapshot's download. Of pictures with no record that the run has not waited for, it asks for one of each rule in 64.
`site-failure --twin` was then checked in 56 to 82 s, and in 112 to 138 s on 38d26d26. `backlog` took 80 to 200 s, since an outage disturbs every rule on every turbine, and each is evaluated over the whole run. The check's memory was not measured.

## What failed

- **A shared computer gave no times.** Its host withheld 15 to 55% of the cores, and both first runs collapsed on it. So most single changes have only counts, profiles or virtual time.
- **A cheaper generator.** A line costs it 250 to 330 ns, and the edge's parser 116. Making each sensor's constants once, and keeping a stamp's whole seconds, gained less than the noise, and was dropped.
- **One run had some twenty pictures of 8 s** as HQ's machines failed: [slow-hq-failover](bugs/slow-hq-failover.md).
