# One scheduler on each edge

## The problem

An edge had 23 groups of pools, turns and rests. Each left "a processor for live samples", and on two cores a dozen of those leave none.
In the first 10 s of a catch-up, intake and live tasks got a third of the time, while a review could wait 17 s beside an idle core.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How does work reach it? | In its context, with its class and time. The mesh sends those two with each call | A field in each package's options. The class has to be in the context anyway |
| Whose goroutine computes? | The caller's, in a turn | Workers and closures. Every step would cost two more switches |
| How is live work seen? | In Go's own queues, by `runtime/metrics`. It takes no turns, so the hot path is as it was | A count in each handler. That misses a goroutine that has yet to run, which is the one that waits |
| How does a lower class stand back? | It rings an event file, and waits for the runtime's poller (`base/crowd`) | `runtime.Gosched`. A processor takes from the global queue before it polls the network, so a goroutine that only yields leaves every socket unread for 10 ms. That is from the runtime's source, and was not timed |
| A turn that waits for a disk or a lock? | It lapses after 20 ms | A strict rule. One slip would be a deadlock |
| What if live work never ends? | Least shares of 15, 15 and 2% | 4 and 8% for the first two took in no more on a starved farm, in one disturbed run ([the-cliff](the-cliff.md)) |

In the simulation computing takes no time, and nothing looks at Go's queues. The seeds' `overload` crowds each scheduler with turns that sleep.

## What went, and what stayed

Gone: the turns for background work and for dating with their ration, the turns for log reads, one large pull at a time, the pools of prefixes' replays and of feeds that pulls start,
a storm's pause of 2 s, and the rests of repairs and of trends.

These were on the list, and stayed, since they don't share out processors:

| What | Why |
|---|---|
| Pauses after a look at the cuts, or at the marks that are owed; between reports; markers repeated in turns | They let changes share one look. With a class in their place, the same work would be done more often |
| 16 repairs, and 16 starts of feeds, at once | They bound calls to other edges, and the replies in memory. Their computing takes turns |
| 4 MB/s for the census and the scrub | That spares the disk. Their computing is upkeep |
| The trend store's rest while it packs | Headquarters has the same code, and no scheduler |

## Wrong guesses

- "Patient" was taken for a priority. It also changed what a fetch gives, so a raised class would have changed an answer. That is now `source.ForRecords`.
- At first a lapsed turn made every later one look at Go's queues. With ten edges on six cores, threads are often off their processors for 20 ms, and turns took 2.2 of 25 CPU-seconds.
  Now they look only after 2.5 ms of work. That was not profiled again.
- A lock whose holder inherits its waiters' class was built, and nothing needed it. `Job` is enough.

## Its own gain

**None was measured by itself.** Its first run on a starved farm, with parked frontiers too, took in the same 0.31, and caught up in 28 s against 22: reviews and looks were still on their old pools.
What it gives is the order that one pass over the past and the looks at clocks rely on, and a place for new work. [the-cliff](the-cliff.md) has the later runs.
