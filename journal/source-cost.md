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

## Not done

- **One owner for each lane,** with one frontier and no edge-wide lock.
- **Columns in pushes and in the recorder.** A sensor with its own times still costs a 48-byte header for two samples. Packing those is about 1.3% of an edge.
- A scrape of an edge's metrics still surveys the farm, since it reports the whole farm. Only the answers have become cheaper.

**Wrong guess.** That decoding once would halve a feed's cost. What is left is spread thinly over each group's and each sensor's state, which only a lane's flat arrays would end.
