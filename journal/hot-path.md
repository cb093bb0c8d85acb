# The edge's hot path

## The problem

The goals are 5 M samples for each CPU-second of the edges with a rolling mean on every sensor, and 16 M with one rule, with two copies and TLS.
At 16 M an edge has 56 ms of CPU for each second's 900,000 samples.

## The layout of samples

A run is a table of one kind's sensors, row after row, in the bytes that the gateway sent. An edge checks it once, at ingest, and from then on copies it
between sockets and slices it by time. It never looks at a value that no rule reads. A shard's ring holds slices of the frames as they arrived, and
a span is gathered by kind only when something asks for it. A ring for each sensor would have cost 90,000 appends for each 100 ms of a farm, against 3,060. It was not built.

That worked so well that samples hardly matter: the first build's edges used 2.3 to 2.8 cores a farm whether it sent 1.8 M samples a second or 9 M.

## The bottleneck was waking up

In the first profile of the one-rule load, cryptography, copying and the stages were each a few percent. 20% was Go's monitor thread and 16% its scheduler.
An ordinary system call in an idle process wakes the monitor, which then polls every 20 µs for a while. And a batch that rules read went to up to nine primaries,
each of which pushed it on: 18 wake-ups for one batch.

Each row is one run on an 8-core virtual machine, in millions of samples a CPU-second. The machines differ by more than the designs do, so compare only within a column.

| Design | `ingest`, machine A | `ingest`, machine B | `ingest-one-rule` | `storm` (500 rules), cores |
|---|---:|---:|---:|---:|
| System calls that the scheduler isn't told of, one for each frame; all heartbeats on the same beat | 3.18 | 4.98 | 10.4 | 2.50 |
| And every message waits for a shared 10 ms step | 3.90 | 6.18 | 11.9 | 2.13 |
| Instead, all of a turbine's primaries on the edge that runs its rules | 5.28 | 7.71 | 12.1 | 1.49 |
| **Instead, only the input of slow rules waits, for a shared 25 ms step** | 4.27 | 6.11 | 12.2 | 2.12 |

Before the first row, `ingest-one-rule` gave 5.9 on machine A, and 7.5 to 8.5 on a loaded 32-core one.

Putting a turbine's primaries together is the cheapest, and lost for two reasons. Whole turbines balance worse than shards: the fullest edge took 1,127 and 1,149 MiB,
over the limit of 1 GiB, against about 850. And one machine's death would move all of a turbine's streams and its rules at once.
The 10 ms step doubled the latency of limits on raw samples, and its fullest edge took 1,030 MiB. The chosen design leaves those limits alone, and delays by 25 ms
only rules that take a second or more to fire anyway. Both losers are in experiments/placement.

## The second round: cache misses

The kernel's profiler showed what Go's had not. Small functions were costly in themselves: storing one shard's part of a batch took over a microsecond.
An edge touches each of its 300 shards once in 100 ms, and by then we take it to have left the CPU's cache. These machines have no counters to confirm that.
An edge's threads also went to sleep about 500 times a second. So we looked for fewer things to touch, and fewer frames:

- A task that reads one shard runs on that shard's primary, and its input crosses the network once. The price is that the loss of both holders takes the task too,
  which then needs its gateway for the warm-up.
- A holder that is primary of nothing that a rule reads gets two batches in one entry. That halves its bookkeeping, and the pointers that the collector follows.
- A lane that has sent since the last heartbeat sits the next out. With the change above, the oldest unacknowledged batch went from 0.4 to 0.6 s old to 0.6 to 0.75 s.
- Sockets borrow their buffers, a handler's messages to its own edge wake no other thread, and a run of a whole kind is checked without a time for each sensor.

`ingest-one-rule`, in millions of samples a CPU-second. No run had a violation. Every machine was busy, so the figures are lower than a quiet one's. Compare only within a row.

| Conditions | Before | After | Gain |
|---|---|---|---|
| All but the last two small changes; 32 cores, beside three other farms; the builds in turn | 7.5, 8.5, 7.8 | 9.6, 10.2, 9.2 | 28%, 21%, 19% |
| All changes; both builds at once on six cores of a machine with a load average near 100 | 8.3, 7.9, 7.3 | 10.5, 9.3, 8.8 | 26%, 17%, 20% |

On a quiet machine that build gave 14.3 M, and so still missed the goal.
We did not measure each change by itself, since one run's noise was larger than most of them.

`ingest` gains little, because its one rule reads every shard. Under the first row's conditions it went from 3.7, 3.9 and 3.7 to 4.0, 4.2 and 3.7, in 865 to 874 MiB.
On the busy machine's six cores it went from 3.6 to 3.8. So it is no worse, but these runs don't show its goal of 5 M.
One run of `single` with each build, there, had an alert p99 of 124 ms before and 78 ms after, and a median of 18 and 15 ms. One pair shows no more than that it isn't plainly worse.

### Tried and dropped

Each is one pair of runs, at once on the busy machine.

| Idea | Without | With | Why it was dropped |
|---|---:|---:|---|
| One thread for Go code | 8.4 | 9.9 | An encoding or a collection would then hold up alerts |
| Huge pages for the heap | 9.2 | 9.6 | We had expected far more. It needs a loop over the process's mappings, and took 18 MiB more |
| No 25 ms step when a batch has only one primary to hurry to | 11.3 | 10.7 | The timer that it saves costs less than the wake-ups that it adds |

Three farms at once on six shared cores gave no figures: their gateways kept reconnecting.

## The third round: one beat

An edge's threads went to sleep about 600 times a second, for 90 batches from gateways and about as many frames from peers. From the runtime's design, we put most of the rest down to timers.
A timer in an idle Go process wakes the poller, which wakes a second thread to look for work, and the monitor wakes too. We counted these in the code, for one edge and second:

| Timer | Before | After |
|---|---:|---:|
| The mesh's steps and beats, and the gateways' statuses | 40 | 10 |
| Raft's ticks, at a phase of each member's own | 10 | on the beat |
| The leader's heartbeats, arriving at its phase | 10 | on the beat |
| The uplink's look at who leads | 10 | on the beat |
| Silences and pulses; revocations | 8 | 2 more |
| Sweeps and adoptions | 3 | on the beat |

- The loops tick on multiples of their period (`chans.Every`). Raft's ticks do so only under a leader. A member that misses its leader takes a random phase, chosen so that elections come no sooner or later than before.
- The input of a rule that looks at 10 s or more waits for the beat, and not for the step. The edge then has no steps at all.

Sleeps fell from 577 to 359 a second. `ingest-one-rule` alone on a quiet 32-core machine, three runs each:

| Design | M samples a CPU-second | The run's one alert, ms |
|---|---|---|
| Before | 14.3, 14.3, 14.3 | 10, 25, 29 |
| Timers on the beat | 14.3, 15.9, 15.96 | 18, 20, 22 |
| **And slow rules' input on the beat** | 17.9, 18.2, 18.5 | 56, 59, 89 |

On a later, slower host the last row gave 17.1, 16.3 and 18.4, and the first 14.1, 13.8 and 12.4.
So the goal is bought with up to 75 ms on the alerts of such rules. `ingest` went from 5.9, 6.3 and 6.4 to 8.0, 8.0 and 8.1, beside three other farms, in the same memory.

At first a slow rule always waited. In `single`, a sixth of whose alerts are the gearbox rule's, the slowest alert then took 61 and 97 ms, against 51 and 49 on the same seeds.
Such a farm has steps anyway, and its edges saved only 4 to 5% from all of this round. So the longer wait applies only while every rule in force is that slow. One quicker rule brings back the 25 ms step for all.
The slowest alerts of `single` were then 27, 33 and 45 ms, against 45, 41 and 33 before this round.

## What is left

The profile is flat: 22% reading peers' frames and acting on them, 18% the gateways' connections, 12% writing frames, 20% the scheduler and its monitor, 8% the ledger,
4% sweeping and 2% collecting. Across those, copying and cryptography are about a fifth.

The one large step that we can see is to put a turbine's gateway, primaries and tasks on one edge, with turbines dealt out evenly. That would halve the bytes between edges,
and leave only heartbeats. It was not built, because it gives up the spreading of a turbine's components over machines, on which the design rests.

The cost does grow with rules: a farm takes about 0.5 of a core with one rule at 9 M samples a second, and about 1.9 with 500 rules at 1.8 M. Most of that
is again messages, since with 500 rules nearly every shard has a reader. The stages themselves were under a tenth of it.

## Wrong guesses

- That TLS would matter. AES-GCM is 6%.
- That an encoding storm would be spread thinly over ten edges and so be harmless. See journal/scheduler.md.
- That the cost was in address translation, and huge pages would remove it. They gave 4%.
- That a profile of a run's first 40 s is the steady state. Until history is full, holders ask each other every 2 s for the time before the start, which took 9%.
- That a profile of only the edges' processes is true. It showed switching threads at 13%, and one of their cores as a whole showed 5%.
