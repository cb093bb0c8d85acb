# What source stages cost

**Problem.** In a profile of full-size `site` (6.3 cores), source stages took 9.3% for arrivals, 6.0% for health and 1.3% for trimming the recorder. In its storm the recorder held 256 MiB, a third of an edge's heap.
After a failover, windows' ends waited behind their own past.

**Limit.** Decoding, summing and copying a sample once is about 20 ns, by estimate. Arrivals took about 360 ns for each sample of the farm, mostly in cache misses: a group's state is touched ten times a second, for a few dozen samples.

## What each change gained

The computer was busy, so all figures are rough. "Small" is CPU-seconds in one pair of runs of `site --small --seed 9207`, side by side on three cores, before and after all six changes. Each row has only the functions that its change touches. The edges took 35 s in all.

| Change | Before | After |
|---|---|---|
| A pull starts its own feed, waits only for reads of its own span, and a window's end goes ahead of patient work. A new primary records no past until it is pulled | `peak-failure` p99 6.3 s | 3.7 s. Both are of a throwaway trial on 0.3.0, and today's code has not been timed alone |
| The recorder keeps 32 MiB, in order of age. Related streams wait to be pulled once it is half full | Trimming, small: 0.07 | Under 0.01 |
| Health comes from the roll call, and a count of values stands while it must be true | Small: 0.61 | 0.10 |
| A lane's history is read once when its feeds start, and a prompt source's feed is built once | Small: 0.42 | 0.30. That run has no failover, where the shared read counts |
| A steady entry is decoded once, for the chain, the watch and the read | `BenchmarkLiveLanes`: 245 and 259 ns a sample. `BenchmarkRead`: 99 and 110, with 10 MB allocated | 239 and 194. 84 and 76, with 4 MB |
| A step's pushes leave together | Pushing and the tasks' queue, small: 0.80 | 0.81: no gain seen |

**Together they showed no gain at the small size, and one loss.**

| `site --small`, seeds 9207 and 9208 | Before | After |
|---|---|---|
| Edges' cores | 0.77, 0.70 | 0.78, 0.70 |
| Largest edge, MB | 292, 264 | 308, 295 |
| Slowest lone picture, s | 1.3, 2.8 | 1.2, 1.2 |
| The whole farm's picture, s | 7.0, 5.5 | 8.4, 7.4 |

The codec takes over 40% of those runs, and their storm is only about 40 MB an edge. The likely cause of the loss is the smaller recorder: what it no longer holds is read within the pull's turn, while the link waits.
One later pair of runs spoke against that: 2.9 s with 32 MiB, and 3.7 s with 128. `usualBytes` in `edge/recorder` sets it. At full size the link is the limit, and the recorder should save about 220 MiB, but that was not run.

A scrape of an edge's metrics still surveys the farm, since it reports the whole farm. Only the answers have become cheaper.

**Wrong guess.** That decoding once would halve a feed's cost. What is left is spread thinly over each group's and each sensor's state.

## Lanes and frames

These figures are from a computer with two to ten times as much work as cores. Benchmarks are pairs run side by side, in ns a sample. Shares are of single profiles.

| Change | Before | After |
|---|---|---|
| A steady group's cells go straight into one frame, and a lane's feeds share each entry | `BenchmarkLiveLanes`: 274 and 351. With own times, `BenchmarkFeed`: 298 and 301, and `BenchmarkRead`: 124 and 137 | 175 and 153. 111 and 95. 59 and 52. A lone sample takes 20 bytes of a push, not 56 |
| Each lane has its own owner and lock, calls its own roll, and sends one message a step | With the row above, arrivals: 14% of an edge | 11%. The lock's own gain was not timed. It is that no sample waits for a walk over other lanes |
| A group's values stay wide once one is | Each decimal that fitted a float32 began a new table in the codec | Not timed |
| A beat passes the feeds that have just moved | 2.3% of `single` | Not timed |
| A new feed takes its habits from the headers of old entries | `BenchmarkNewFeed`: 86 | 33 |
| A stalled feed decodes its last 2 to 3 s, not 8 | 7% of the 15 s after a failover | Not timed |
| A gateway that has moved learns what the farm has from a read with no data | Up to a quarter of those 15 s | Not timed |
| Late samples are read and sorted in with reused buffers | 3% each of a farm that is behind | Not timed |
| The leader works out once what a storm's late spans owe | A whole core, with no record completed in 109 s | 18,090 groups listed in its test, and now under 580 |

**One frontier for a lane** was not built. It would hold a 100 Hz kind back to the lane's slowest sensor. **Flat arrays for a lane** were not built either: by the profile they would save 3 to 8% of an edge.
Nor is a lane a pure function: it reads the clock, and eight workers still do its reads and reports.

**Tried or weighed, and left out.**

- Huge pages for the heap, by `madvise`: 14.5 CPU-seconds against 15.7, in one pair. Arrivals gained nothing, so their misses are the cache's. It needs a walk of the process's own mappings every few seconds.
- Watching only one sensor's clock while a group is steady would save 1.7%. The others' watches can't then be restored exactly, and they decide dates.

## Against the roofline

On a quiet computer, before the three changes for failovers, `site` took 2.4 to 3.3 cores before its story, and 4.0 to 5.0 in its first minute, with 730 to 830 MiB an edge. The goals are 2 and 500, and the skeleton takes 1.6.
`single` took 1.1 to 1.4 in that minute, which is no gain. Its goal is 0.6, and the skeleton takes 0.4.

| Percent of an edge. Rows overlap | 27 turbines of `site`, on three edges | `single` | The skeleton |
|---|--:|--:|---|
| System calls | 15 | 21 | Has most of them |
| Scheduler | 5 | 13 | Has less |
| Allocation and collection | 10 | 11 | Has little |
| HTTP, MQTT and batches, until the entry is handed on | about 20 | 8 | Has less |
| Source stages | 12 | 9 | Has no resends, holes or clocks |
| Rules | 14 | 9 | Has only limits |
| Log | 7 | 5 | Has it |
| Codec | 5 | 5 | Has none. A full link takes 0.3 to 0.6 cores |
| Trends | 2 | 3 | Has none |

No single cost is left. Most are paid for each message, on cold caches: a group's step takes about 7 µs in an edge, and about half of that is first touches of its state.

## Three edges do not hold

`three-edges --seed 9405` was played twice at full size, on the busy computer.

1. It took 2.9 cores until the leader died. The other two then filled their cores, lost each other for seconds, and completed no record in two minutes. One had a heap of 3 GB.
   Two rows above come from that profile. Afterwards a fifth of the time went on sorting in Sparkplug samples, which gateways send again when two disks take over 8 s. Feeds held 1.8 GB of decoded samples.
2. With those two changes, the farm got too little processor time to catch up with its first 45 s. So they are not shown to be enough. A fifth of that run went on dating each sensor's doubts, twice a second.

So a farm that is behind still pays several times as much for a sample as one that is not, and a feed's memory beyond a waiting frontier has no bound. `dense` has not been played at full size.
