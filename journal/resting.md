# Tasks that rest

## The problem

With 5,000 rules, feeding and advancing tasks took 77% of an edge: 11 µs for each task and tick, most of it waiting for memory. Windows were 47% of the heap, and kept outputs 18%.
Reading each sample once takes about a nanosecond. Nearly all of that work showed only that a value was still far from its limit.

## Options

The first three figures are from earlier trials on nine turbines.

| Option | Result |
|---|---|
| Feed a calm task once a second | 0.81 cores became 0.41. No memory is saved |
| Share equal windows among rules | 6,128 limits still need 2,529 windows, and 192 MiB against 517. A skeleton took 73 ns a sample against 1,970 |
| That, with a guard on each group's range | 18 ns, with no gates, quality, episodes or coverage |
| Drop a calm task's stages, and fetch from the log when it wakes | Not built. An alert would wait for other edges' disks, and lose a window that a lost disk had. Coverage would need a replay every few seconds |
| Keep the pushes once for each channel, and fill a task's windows from those | Chosen |

A window takes 25 bytes a tick for each sensor and rule, and its outputs 8 more. The samples take 4 at 10 Hz, once for all rules.
There is no second evaluator: a woken task is the ordinary one, started a warm-up earlier, which was already held to the same bits.

## How it stays exact

- `stage.Calm` bounds each step's outputs by its inputs' range, with a millionth for rounding. The channel tests that at each push, so an alert waits for no timer.
- Coverage, and how far back an episode could reach, depend only on which values are known. A **hollow** task follows that with one pane in place of each window.
  While every sensor stays known and each gate's value the same, that can't change either, so it is not fed at all.
- A tape has just what the front would have been pushed, holes too. What a run has fetched, such as a review's late samples, it keeps itself, and reads in place of the tape.

`TestATaskThatRestsGivesTheSameEventsCoverageAndBits` plays drawn rules beside a task that never rests. 200 seeds had 1,053 sleeps, 999 refills and 3,488 events.

## Figures

`rules` cut down to one edge, 12 turbines and 950 rules. Each row is one run on a shared machine, and adds to the one above.

| | Cores | Peak MiB |
|---|---:|---:|
| Before | 0.98 | 1,816 |
| Tasks rest. Windows over a minute are kept | 0.31 | 1,278 |
| *From here the story is 126 s in place of 71, with half the alerts* | | |
| Longer chunks and tapes, and no walk along them each second | 0.24 | 1,115 |
| Fetched input is kept, windows are made at the first sample, and waivers and coverage skip resting tasks | 0.20 | 597 |
| Another seed: before, and after | 0.94, 0.21 | 2,180, 599 |

Tasks and their channels are now about a quarter of that edge's time. `ingest` on the same edge took 0.17 cores before and 0.16 after, and 558 and 613 MiB.

**Near the limits there is no gain in time.** With every drawn limit set to a value that its kind has during a day, and `for 20 min`, most tasks stayed awake.
That took 0.90 cores before and 0.92 after, and 1,919 and 1,160 MiB. The two runs shared three cores, and their slowest alerts took 0.93 and 1.03 s.

## What it costs

An alert whose very sample wakes its task waits for the refill (`BenchmarkRefill`): 0.4 ms for a gearbox's mean of 10 s, 9 ms for one sensor's hour, and 35 ms for all of a turbine's sensors.
A task that would read over four million values keeps its windows. The cheapest wake first, but on one goroutine. If all of an edge's 5,000 woke at once, the last would wait an estimated 2 to 3 s.

Admission still charges every rule as awake, since the samples decide that. It now adds the first two minutes of each tape.
It also charged longer ones at first, and so refused rules that it used to take. Those are a third of their windows' size, so at worst rules have 44% of an edge's memory in place of 33%.

## What went wrong

- A late first sample had each task reviewed, and its tape lacked that sample. So an hour's mean could not be hollow for an hour, and such windows were half the heap.
- Once tasks kept what they had fetched, a young tape looked like one that had run out of room. They woke and rested again each second, which took 0.35 cores.
- A whole tape was first queued at once. Where sensors have their own times, those queues were a sixth of the heap.

## Left

Tasks that were awake still cost 11 µs a tick, and shared nothing. [Evaluator](evaluator.md) goes on from here.
