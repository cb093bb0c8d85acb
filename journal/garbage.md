# What snapshots cost an edge

## The problem

`site` took 3.9 cores and 700 MiB an edge, against goals of 2 and 500. Its snapshots added about a core, and the collector had 13% of all. The guess was that most of that was garbage.

The figures are from `windsnap bench site --turbines 27 --seed 7101 --profiles DIR`, stopped after its first 80 s: ten edges, on three quiet cores with the generators. That time has the whole farm's picture.
The link sets the pace of pieces, so the codec costs what it does at full size, and the rest about a third. Each build ran once.

## What was changed

| Processor-seconds of all edges | Before | Codec's room, reels | Looks, health, pins | Exact short cuts in the codec, long rooms |
|---|--:|--:|--:|--:|
| Codec | 35.6 | 33.7 | 32.4 | 26.4 |
| Collector, apart from its assists | 19.1 | 9.3 | 7.2 | 7.2 |
| Recording live, and taking pieces | 6.2 | 3.1 | 3.2 | 3.1 |
| Reading windows' pasts | 4.3 | 4.1 | 3.8 | 3.4 |
| Looks for the oddest sensors | 4.0 | 3.5 | 2.4 | 2.3 |
| Cuts and pins | 1.8 | 1.5 | 0.9 | 0.8 |
| Health's count of switches | 0.8 | | | 0.15 |
| All, with the live path | 144.9 | 132.2 | 125.7 | 117.2 |
| GB allocated since the start | 28.5 | 21.4 | 18.0 | 15.5 |

So the rows above the total lost 28 s in 80, or 0.35 cores. The last column also has other work on the live path, which took 38 s in all four.

| Change | Its own gain |
|---|---|
| A block is coded in a room that blocks share | 6.6 to 0.9 GB. `BenchmarkTurbine` makes 10 to 25 times less garbage for a minute's pieces, and takes 7% less time |
| The recorder has up to 32 sections in one reel, and a piece keeps its frames whole | 2.9 to 1.0 GB, and 9.9 to 1.6 M objects |
| A look judges one sensor at a time, in one buffer | 2.4 to 0.7 GB |
| While all of a group's switches hold, health reads 2 s of them, and not 15 | 0.8 to 0.15 s |
| A cut's pins go in a map of the right size, and groups share their spans | 1.5 to 0.9 s |
| Other bells are tried on a trial's record, a value is placed on its grid once, and repeats are sifted out before a sort | A fifth off encoding. See below |
| Long reads have rooms of their own | Live samples had kept 30 MB an edge of those in use. It is now 9 to 19 |

`BenchmarkTurbine` on one quiet core, in ns a sample, with the builds in turn:

| | Shared times: 60 s | Own times: 60 s | Own times: 1.5 s |
|---|---|---|---|
| Before | 645, 697, 648 | 1,054, 934, 947 | 1,621, 1,708, 1,558 |
| With a room | 618, 612, 609 | 968, 901, 862 | 1,299, 1,311, 1,240 |
| And the short cuts | 468, 484, 531 | 707, 710, 725 | 1,115, 1,011, 980 |

Every block has the same bytes as in 0.5.0: for a simulated turbine, and for 1,500 drawn blocks with NaNs, repeats and uneven times. The seven recordings have the same sizes.

## Tried, or weighed, and dropped

The search for a style is over half of encoding. Each cheaper search cost the simulated signals nothing, and the recordings a good deal. The link is scarcer than a core.

| Search | The recordings' bits a sample |
|---|--:|
| As it is | 7.460 |
| Fewer columns look for a list | 7.489 |
| Trials of 300 rows, for 1,200 | 7.532 |
| No trials after a new predictor | 7.568 |
| A long column keeps a grid that it lies on | 7.818 |

These were not built:

- **Pooled frames in the mesh.** They are 4% of the bytes allocated, and the log keeps nearly all of those for 40 s. Each entry would need a copy of its own instead.
- **One read of the log for a lane's kinds.** The log's warm parts do that already, and its reads are under 1% of the time. Pulling a turbine at a time would let those go sooner, but leave all encoding to one edge at a time.
- **Running counts of switches.** A group that no rule reads has no feed to count in, and the shorter read leaves 0.1%.
- **`Spans` that share their memory.** `Put` would then write into another's set. The busy callers range over `Within`, or use `Put`.

## Memory: the goal is missed

With 27 turbines on three edges, each holds what it would at full size. Its peak was 783 MiB before the long rooms, and 769 with them. With ten edges the mean peak fell from 397 to 365 MiB, and the greatest from 600 to 549.

| An edge's live heap, at 55 s of the story | MB |
|---|--:|
| The log's last 40 to 55 s, with the copies that it holds | 153 |
| Tapes of resting tasks | 97 |
| Warm parts of the log, for the whole farm's window | 61 |
| Long rooms, and the codec's | 35 |
| Recorder | 25 |
| All else | 130 |

The collector adds 30%. So even with no snapshot an edge is over 500 MiB, and garbage was never the cause.
Each of the first three makes a failover or a storm quicker. Shorter times in tapes would save about 30 MB, and every roused task would have to expand them.

## Linked snapshots, events and the oddest sensors

They may take 3% of `site`. In a whole run with 12 turbines, on busy cores, `edge/course` took 2.3 of the edges' 185 processor-seconds, or **1.2%**. Nearly all of that is looks, with their reads on the same edge.
All reads that were answered for other edges add at most 0.2%, and the ledger's part 0.04%. No sample of the profile was the event log's. In the 80 s above, which have most looks, the share was 2.0%, and had been 2.7%.

Looks are capped by number, so a larger farm's share is smaller. A profile can't tell the pieces of linked snapshots from others, so their encoding is not counted.

## What is left

The codec is still a third of a core while the link is full. Trends decode each field sample a second time, for 2% of all.
The leader's `scheduler.updated` took 1% in a run whose cores were full, where late samples had outdated a storm's alerts.
