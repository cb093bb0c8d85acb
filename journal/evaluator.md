# Evaluating many rules

## The problem

[Resting](resting.md) left three things. A task near its limit stayed awake, at 11 µs a tick. One that was asleep still had work each second: a glance, a question, a waiver and its coverage.
And a farm with 5,000 rules that once fell behind stayed behind. In a profile of that state, applying waivers took 12% of the edges' time, coverage 8% and pins 5%.

## Options

| Option | Verdict |
|---|---|
| Exact shared windows, from which every rule reads its outputs | Not built. The skeleton's 6,128 limits needed 2,529 windows, so sharing gains 2.4 times, where its guard gained 4 more. Gates, coverage and seals would each need a second form with the same bits |
| Shared windows that give only bounds, with the ordinary task behind them | Chosen. No output comes from them, so the arithmetic stays in one place |
| A goroutine for each lane | Not built. A lane already has an owner, which has the push in its cache. The channel's work is done there, and a calm push wakes nobody |

## What each change gains

`go test ./internal/edge/flow -run TestCost -cost 620 -v` plays one edge's share of `rules` in virtual time: nine turbines and 5,580 tasks. These are single runs on a shared host, in cores and MiB of heap, with the ledger's.
Virtual time keeps caches warm, so real edges take several times as much.

| Every limit is | Before | After | By |
|---|---|---|---|
| Far away | 0.012, 160 | 0.007, 175 | No queue, and the roster: sleepers are secured and waived as one |
| A fiftieth of its signal's range above the highest tested value | 0.077, 234 | 0.018, 179 | Gauges |
| Crossed, with `for 20 min` | 0.59, 674 | 0.25, 695 | Dozing: a task is fed once a second until a `for` could run out |

In the last row, 61% is now the steps' own arithmetic.

A **gauge** keeps a window as 16 blocks of each sensor's count, sum and range. The windows that end in a push have all of some blocks, and any part of the oldest and of the push.
The first idea put each such doubtful sample at the top of its range. On paper that made an rms of vibration 40% too high. Their sum is known too, which limits how many can be at the top, and leaves about 5%.
`TestAGaugeBoundsEveryOutput` holds the bounds to the steps' outputs in drawn worlds.

These were found in profiles of real processes. Each figure is the share that the cost had there, and none was timed alone afterwards.

| Cost | Share | Now |
|---|---:|---|
| Each task of a lagging edge had its own waiver | 17% | A turbine's tasks share one |
| Each survey built maps for every rule | 8% | A task that simply watches takes a few bytes |
| Each gateway's claim listed all duties again | 16% at the start | Only that turbine's |
| Each review fetched its own copy of a late span | 31% while behind | Readers of a group share the fetch |
| Sensors with their own times were queued and sorted as runs | 4% for the sort, on `site`'s wiring | A frame is queued whole, and tapes have room for those |

## What went wrong

- A task that awaited a review was at first fed every push. After a late start that was all of them, and the farm took 12 cores.
- Waking a task for its slowest input had a rule across turbines advance once for each turbine's push. It now waits for the next output's time, on the channel that is likely to be last.
- Looking at a task advanced it, and advancing asked for another look, for ever.
- A turbine's tasks first shared a waiver only if most of them lagged. At full size, on a host at load 140, the farm still took 9 cores: a fifth for waivers, and a sixth for reviews that read the disk.
  Any nine now share one, and fetches are kept longer. That was not run again at full size.
- Charging every group for the larger tapes put `dense` at 27 GiB. A tape is now charged only as far as some rule wants it.

## Against the roofline

`rules` was cut down to three edges, 27 turbines and 1,850 rules, so each edge has its full share of tasks, and three times its share of snapshots. The host was at load 65 to 85 on 32 cores.
An edge took 0.235 cores and 520 to 585 MiB. The goal is 0.12 and 600, and the guarded skeleton takes 0.036. So the memory goal is just met, and the time is not.

| Part | Share of an edge |
|---|---:|
| Channels: ranges, tapes and guards | 11% |
| Tasks | 6%. It was 14% before rules across turbines waited for their outputs' times |
| Coverage | 1% |
| Snapshots' codec | 14% |
| System calls | 12% |
| Collecting garbage, and allocating | 17% |
| The scheduler | 6% |

Rules so take about 0.04 cores an edge, where reading each sample once takes 0.003. Little of that is arithmetic: each of 5,000 pushes a second finds its channel, tape and guard out of the cache.
A lane's channels side by side in one array would be the next thing to try.

## Left

- A late span still has every reader judge it again, though the range of its samples would clear most of them.
- A sleeping task keeps its hollow stages: 75 MiB an edge in `rules`.
- `between`, codes, second sensors, comparisons and split rules have no guard. They only doze, and only with a `for`.
