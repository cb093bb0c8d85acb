# Why alerts were late after an edge came back

## The problem

The simulation has no processor, and few rules. The first full-size runs of `peak-failure` and `chaos` on the new engine had no wrong sample and no missed alert.
But plain limits were up to 50 s late, mostly not when an edge failed, and rather in the minute *after it returned*.

Every figure here is of one run, on 14 cores of a shared machine, for ten edges that may use two each.

## Work for a placement that had gone

An edge that is cut off takes on every turbine, since it can't know that the others are alive. When it is back, that work is stopped. Two queues didn't know.

| Queue | What it did | How it was found |
|---|---|---|
| Feeds | It listed the 4,950 channels that a whole-farm cut wanted, and read each one's history from ten edges, one at a time. The edge's real channels waited 25 s behind that list | A record's markers: one edge had sent none from 54 to 81 s |
| Fetches and reviews | Each stopped task still took its turn | 4,650 goroutines waited for one, 50 s after the return, on an edge with about 1,200 tasks |

Now rules' feeds have a loop of their own, and a stopped task leaves the queues.

## The order of work on the past

Turns went round all tasks alike, so a limit with 20 s to read waited for each rule that looks back ten minutes. Now the run with least left to read goes first.
So that none starves, its rank is the time of asking plus some multiple of what is left. All three runs are of `chaos`, seed 201:

| Order | Violations | Slowest `failover` alert | A gateway's backlog of 110 s, judged after its return |
|---|---:|---:|---:|
| In turn, stopped tasks too | 867 | 44 s | 94 s |
| A quarter of what is left, at most 5 minutes | 141 | 1.9 s | 33 s |
| **Four times what is left, at most 30 minutes** | 136 | 2.1 s | 13.6 s |

The first multiple was a wrong guess. While a queue is never empty, long runs come of age all the time, and a newcomer waits about as long as its own handicap.
The last run also had the log's reads sized beforehand, which were over a quarter of what edges allocated.

## Two other finds

- **A thawed edge gave an all-clear** while it lacked 6 s of alerts (promise 12). It woke up believing that it was in touch, and first heard old heartbeats. The simulation pauses only a machine's network, so it could not show this.
  An edge now asks the ledger for a barrier after any break. Asking all the time, as headquarters does, would cost ten rounds of messages a second.
- **Every live batch of a newly fed channel was listed as late**, once channels that only a cut wants were moved on once a second. Each crossed the link by itself. The coarse bound of promise 9 caught it, in a small `mid-upload`.

## Still wrong

- **An edge goes live as soon as it has the ledger, with cold tasks.** In the 10 s after that, alerts were up to 1.9 s late in `peak-failure`, and 4.7 s in `chaos`, against a limit of 1 s.
  The cure is probably to let a joining edge start its feeds and tasks before it owns them.
- **That backlog misses its limit of 11 s**, which is 134 of the 136 violations. The gateway's replay takes 7 s, and a review tells nothing until it has finished.
- **When 60,000 tasks review at once**, as in `rules` when the generators start, the edges need more than 13 cores for a minute, and four alerts were up to 1.7 s late.
  18% of that time went to applying waivers, since each edge's report walks those of all edges.
