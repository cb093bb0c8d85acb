# Readers that are late, and a farm that is short of a machine

All runs were on a 32-core AMD EPYC virtual machine whose host withheld 10 to 51% of the processors' time. Each figure is of one run, and says how much was withheld.
So they show whether a farm comes back, and where its time and memory go. They are no timings.

## The problem

Edges that read turbines collapsed after one restart ([verge-1](bugs/verge-1.md)). A first patch had made each comparison cheaper, and only moved the cliff.
In a collapsed farm of 60 turbines, an edge's time went:

| On | Share |
|---|--:|
| Source stages, nearly all off their steady path | 24% |
| Of that, looking for spare samples among two edges' | 12% |
| Fills and copies | 23% |
| Reading the turbines, which is the only work that was needed twice | 11% |
| Writing messages as they came | Under 2% |

In a smaller one, readings that were held made up 60% of the heap.

**The limit** is that two edges decode each sample, and one writes it once, however late. Nothing need be compared unless the writer changes.

Three rules took lateness for a fault. A standby copied what was 0.5 s old. A writer whose messages were 0.8 s apart stopped, and compared each one from then on. A status counted for 0.6 s.
All three fire on every turbine at once when the edges are busy. And a copy goes to the lane's primary, which is the late writer itself: it can't make any alert sooner.

## Options

| Option | Verdict |
|---|---|
| Drop repeats at the primary, as for twins | Not built. The standby would still compare, and a server that stamps each client's samples gives no repeats |
| Longer waits for everybody | Not built. A calm farm must make up for a silent owner within a second |
| A standby copies only while it has time itself | Not enough: an idle standby would still swamp a late owner |
| Waits that follow the statuses' round trip | Not built. A writer can be 20 s behind with a round trip of 0.3 s |
| **Each edge measures how long its work waits for a processor, and says when it is behind** | Chosen |

A connection's patience grows by eight of those waits. While either edge is busy, a status stands until a call fails, and the standby only holds what a live writer has yet to get to.
So copying, which makes edges busy, stops when they are. An owner that has time still copies for a slow edge whose lane it was given. A process that has stood still is not busy, and goes the careful way.

Held readings have 256 MiB for each core. Beyond that, a connection waits if it has over its share. A single budget could deadlock: each edge's standbys would fill it, waiting for the other's writers.

**A wrong guess.** At first a standby waited only if the writer had read some span whole, back to before the message. One that has been behind since it connected has only parts of a backlog, so it was copied all the same.
The first suspect was the host's freezing the process, but counters showed no freeze. A standby now waits unless the writer is known to have missed the message's end.

## What it gains

`known/cases/found/readers_feed_on_themselves.py`, with three edges of two cores. "Before" is d396e300.

| Turbines, cores in all, fault | Build | Withheld | Not raised | Last alerts on time | An edge's peak, MiB |
|---|---|--:|--:|--:|--:|
| 15, 2, one edge restarts | Before | 34% | 40 of 43 | 0 of 14 | 1,921 |
| | The readers' change alone | 15% | 0 of 43 | 14 of 14 | 472 |
| 60, 8, the same | Before | 30% | 16 of 43 | 6 of 14 | 4,867 |
| | The readers' change alone | 17% | 0 of 43 | 14 of 14 | 1,871 |
| | b149a194 | 31% | 0 of 43 | 14 of 14 | 2,533 |
| | b149a194 | 51% | 16 of 43 | 0 of 14 | 2,802 |
| | a1227a5d, which lacks the rule for parts | 48% | 41 of 43 | 0 of 14 | 3,450 |
| 90, 8, the same | With the cheaper look for spares | 31% | 0 of 61 | 9 of 14 | 2,991 |
| 15, 2, a tenth of a core each for 40 s | The same | 10% | 0 of 63 | 14 of 14 | 522 |
| 30, 8, two edges away for 40 s | The same | 16% | 0 of 56 | 14 of 14 | 1,883 |
| 30, 8, two away for 60 s | The same | 45% | 29 of 66 | 0 of 14 | 2,195 |

With 45% or more withheld, the edges had less than the farm needs, and in the runs with 60 turbines were behind before the fault. The host's share varies, so counts are the better evidence. In virtual time, a standby wrote 2.3 bytes for each new one of a writer that was 3 s late. It now reads and writes none, at 3 s and at 30.
On real processes, with two edges away for 40 s, no sample was filled or copied from 10 s after the return, though the edges' cores were full.

The budget was seen to be reached only with 45% or more withheld. The cheaper look for spares and the quicker comparison were not run by themselves: they were 12% of a collapsed edge, and 15% of one that is alone.
The last row showed [verge-4](bugs/verge-4.md), and was not run again. `peak-failure --small --turbines 14 --read opcua`, overloaded on two cores, had 23 M samples compared: six alerts were late, by up to 9 s, and nothing else was wrong.

## What is left

- **The rule of silence on all sensors** was two minutes behind at the end of the runs with 90 turbines, and with two edges away. Its reads were 44% of the edges' time.
  Samples that came late, or around a change of session, are not read as a chain. That work only takes spare processors, and other rules were on time.
- **An edge that is alone** compares each message again after 8 s, since no write finds a second disk. That was 36% of its time before the quicker comparison.
- **A farm that stays short of time** falls further behind. Comparing was then 12% of its time, and checks of clocks 8%.
- **Ten provisional silences** rang in the run with a tenth of a core, and were withdrawn. With 51% withheld there were 118, and 6 confirmed ones that were not traced: see [held-silence](bugs/held-silence.md).
- **Modbus:** [verge-3](bugs/verge-3.md).

## The survivors of `last-two`

A shortened story of 110 s, on 8 cores, with checks that did not finish.

| Turbines | Build | Withheld | Slowest lone picture | Edges' cores | An edge's peak, MB |
|--:|---|--:|--:|--:|--:|
| 45 | d522b667, nearly | 40% | 3.2 s | 2.02 | 1,687 |
| 45 | 2aa877a9, nearly | 25% | 0.6 s | 1.64 | 1,496 |
| 90 | ae3fd45b | 18% | Starved: none ended | 4.14 | 4,334 |

The first guess was that the census and second copies cost the survivors. They don't show in any profile. In the 25 s after the loss, tasks' reads took 17 to 21%, and later the trends' sums 18%.
With 45 turbines the two used 1.07 of their two cores each in those seconds, and less afterwards.

With 90, the mesh's frames held 1.8 GB of a heap of 3.4, and were still growing, though the log keeps 0.5 ([verge-5](bugs/verge-5.md)). With each message in its own memory they held 0.7 GB at most, of 1.6.
That run had 39% withheld, took less input and had other changes too. **Full size and `three-edges` were not run.**

## The mesh's cost

Its writes are 13% of a calm farm on this host, and its reads 5%. By calculation, half of the frames are offers, which no alert should wait for, and half go on the 25 ms steps.
Three builds ran side by side, with 18 turbines of `site` on ten edges, and 12% withheld. These are the edges' cores in two spans of 10 s:

| Build | Cores | Sleeps a second |
|---|---|---|
| As it is | 1.21, 1.11 | 11,800, 11,600 |
| Offers are written on the taker's goroutine | 1.23, 1.08 | 11,600, 11,200 |
| Entries that get no answer wait for the beat | 1.25, 1.08 | 11,900, 11,600 |

Neither gains, so both are in `experiments/fewer-frames`, and **the cost has not been cut**. Those edges slept 21 times for each entry: at that size, timers and syncs set the cost.
At full size the two might give 2 to 4% each, which this host could not show. Offers that wait for the step would merge most frames, and add up to 25 ms to every alert.
