# A slow machine

**Problem.** An edge that was short of processor time, or had a slow disk or network, still sent its heartbeats, so it kept its work. In `slow-edge`, 0.5.0's slowest alert took 34 s, and a healthy edge was dropped too ([baseline](recovery-baseline.md)).

## What is measured

| Option | Verdict |
|---|---|
| Each edge's own word, such as its timers' lateness | Not built. It misses a slow network, and Go runs a timer's goroutine ahead of those that wait for sockets |
| How far its waivers are behind | Not built. They come once a second, and a heavy rule or a backlog holds them up too |
| A probe that is answered at once | Not built: 180 more writes a second on each of ten edges |
| **A probe at the end of a frame that leaves anyway, and its echo in the next one back** | Chosen. It has both ways of the network, and the peer's work on all earlier messages. Disks add the time of the ledger's syncs |

A trip can't say which end is slow. The median over all fellows can, given three edges. Every edge judges all from the same statuses, so a new leader needs no time to learn.

**Slow or busy.** The first version called a late edge slow unless it had half a core and as much as its fellows. Ten edges on six full cores then gave up all their work 7 times in 80 s for nothing, after the two true ones. Each of those got 0.8 to 1.0 of the median's processor time but one, which got 1.6; the true ones got 0.2 to 0.3.
So an edge is now slow if it is late with under 0.6 of its fellows' time or of its own usual, and busy over 1.25. Between those it gets 5 s.

**Trips alone were too dull.** An edge that needed 0.45 cores and got 0.15 kept its trips between 100 and 500 ms for 2.5 s, since its gateways fell behind instead. So one that has lost half of its usual time, while its fellows have not, counts from 100 ms.
To go by the second longest of its trips would have found another a second sooner. But played over the crowded host's trace, that gave 10 false handovers against 1.
One that got 0.25 and needed about 0.4 was found only after 14 s. Meanwhile its pictures took up to 1.8 s and one alert 2.5 s.

## What is done

| Step | Why so |
|---|---|
| The ledger has how many eighths of its work each edge has given up. For those shares it goes to the end of the order | That moves primaries, standbys, tasks and readers with no change to routing, and it still stands in if others die |
| One that crawls is also down in the view, and calls to it fail at once | Every read of the past asks all edges. What is argued for a dead edge then holds. Only one edge is treated so, and not while another is away |
| The deputy stands for election as if it had been handed the lead | A leader with 5% of a core takes seconds to hear that it should give way |
| It closes batch connections, and refuses one write on each of line protocol. Those that connect again stay | A gateway may know no other edge |
| MQTT connections stay | To end one loses QoS 0 messages, sets off its will, and leaves Sparkplug's values unknown |
| It rests 8 s, and takes back an eighth at a time. Each relapse doubles the waits, up to 32 times | Without work, even a slow edge is on time. A trial of processor speed would say nothing of the network |
| While all are slow, a silent peer gets four times the usual wait, up to 10 s. A leader that is late drops no edge that most others hear | Both dropped healthy edges |

To cut the slow edge off altogether was passed over. It would take itself for stranded, and run the whole farm's rules.

**Deposing failed at first.** The slow leader has the best log, and its last entries reach its followers at different times. In one seed the deputy lost four times in a row, and the slow edge won each election that followed: 9 s.
Now nobody votes for the deposed for 2 s, and a member that has refused the deputy stands at its next tick. It learns of that from the deputy's request, since its own verdict may be a beat later.

**Why overload dropped a healthy edge.** The guess was missed heartbeats. But the one such drop that was traced had none. That edge's messages had waited 6 s at the leader, which makes a clock seem over 5 s behind. A status that has waited now leaves the offset as it was.

**Shunning hid the cause.** With all calls failing, health no longer named a hung disk. Inspections and accounts now get one second.

**Headquarters** runs the same mesh and judge among its machines. One that crawls loses the lead, ends its farms' connections and takes none for 10 s. A busy one keeps all, since its work would only make the next as busy.
A slow disk there moves nothing: at 1.5 s a sync, the slowest picture took 0.35 s.

**Second choices.** Each edge has one of each lane of each round of turbines, and all of those had the same second choice. So the busiest turbines' lanes went to one neighbour. They now go to three. What that gains by itself was not measured.

## Results

In the simulation, with an alert every 0.2 to 0.3 s, and a machine slow for 20 s. Each is one run's slowest alert at the farm and slowest picture, in seconds. For HQ, the alert's time is at HQ.

| Fault | Before | After |
|---|---|---|
| The leader dies | 0.6; 0.5 | 0.6; 0.5 |
| The leader's processor is slow | 1.7; 22.7 | 0.7; 1.4 |
| The deputy's | 1.6; 20.4 | 0.7; 1.0 |
| The leader's network has 150 kbit/s | 2.6; 4.1 | 0.9; 1.4 |
| The leader's disk takes 1.5 s | 0.2; 3.3 | 0.5; 1.7 |
| The processor of HQ's leader is slow | 3.3; 17.9 | 0.9; 0.9 |
| Its network has 50 kbit/s | 2.9; 2.9 | 1.5; 1.5 |

On real processes, `slow-edge` was cut down to 5 edges on 6 cores, with `--twin` and two crawls of 20 s. It was not run at full size. Times are the slowest, in seconds.

| Turbines | Cores left to the plain edge; the leader | Found after | Alert | Lone picture | Violations |
|--:|---|---|--:|--:|---|
| 15 | 0.25; 0.10 | 14.7; 0.9 | 2.5 | 17.2 | 10 late alerts, and 4% more bytes than one copy needs |
| 12 | 0.15; 0.05 | 2.0; 1.2 | 2.0 | 1.3 | 1 late alert, and 2% more bytes |
| 12, with a storm | 0.08; 0.20 | 1.0; 2.9 | 2.3 | 5.0 | 7 late alerts. The storm's took 0.4 s |
| 12 | Both paused instead | 0.7; 0.6 | 0.7 | 2.3 | 2% more bytes |

No healthy edge was dropped. In the third run, the plain edge was still out of the view when the leader slowed, so reads went on waiting for that one. To let the later one take its place was not tried.
The first run's slow pictures were of turbines whose lanes had moved, and it had an earlier way of doubting clocks. Their cause was not traced.
