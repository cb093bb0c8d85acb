# What an edge costs all the time

## The problem

Spare cores are what a farm recovers with. At full size, on a steady machine, `d396e300` took 3.4 edge cores for `site` and 6.6 for `site-failure --twin`, and `ingest` took 6.1 to 6.4 M samples a CPU-second.
The goals were 2 cores and 500 MiB an edge, 3 cores, and 12 M. The skeleton in `experiments/roofline` does `site` in 1.0 core.

**None of those goals was reached.** By their shares, the changes below add up to between 5 and 10% of the time, and to about 100 MB of an edge's heap while a heavy picture is cut.

## How it was measured

Shares are of all edges' processor time, from full-size profiles and from `perf` on 27 turbines. The small runs shared a machine whose host withheld 10 to 40% of the time, so like runs differed by 15%.
Each change's gain is therefore a share of a profile, a benchmark, or a count.

Whole farms were compared only for `ingest` on 18 turbines: `d396e300`, and a build with the first ten changes below and other work, ran at once on the same two cores. In five pairs the edges took 0.355 and 0.336 cores, 0.356 and 0.338, 0.481 and 0.421, 0.507 and 0.391, and 0.762 and 0.294.
The first two were the least disturbed, so the gain is taken to be 5%. Their peak memory fell from 440 to about 405 MiB.

## Where the time goes

| Calm `site`, full size | % |
|---|--:|
| Writing to other edges, and reading from them | 13 + 5 |
| Go's scheduler, and its monitor thread | 10 + 3 |
| Line protocol, and MQTT | 10 to 14, and 5 to 7 |
| Collector and allocation | 9, or 21 while machines fail |
| Source stages taking entries, and their beat | 7.6 + 3.4 |
| Syncs | 6.5 |
| Trends, looks for the oddest sensors, the ledger's links | 3, 3, 2.6 |

The codec adds about a third of a core for as long as the link is full. In `ingest` the scheduler has 16%, sockets and TLS 16%, the beat 13%, the log 10%, arrivals 9% and trends 5%.

Ten edges with only 12 turbines take 1.45 cores, and their threads sleep 12,000 times a second. 43% of that is in the kernel. So each edge has a floor of 0.07 to 0.1 core, whatever it hears.

An edge's live heap in `site`, in MB: the log's memory 100 to 110, tapes 75 to 97, the warm parts of a heavy picture 107, a taker's spare copies 46, rooms 35, the recorder 23 to 36, and the rest about 100. Resident memory is 1.3 times that, plus 64 MB of program.

## What was changed

| Change | Its own gain |
|---|---|
| A lull's batches are joined in buffers that are used again | The join had 5.5% of `ingest`. It now allocates only its result, and had 2.8% |
| A trend sums a table column by column | 35% less time for ten rows, none for one. The sums have the same bits |
| The log squeezes two words at a time, and walks sections without allocating | `BenchmarkFrame` from 59–63 to 44–49 µs, and from 7 allocations to 1. The bytes are the same |
| A turbine's records lie side by side, and share their kinds | `Log.Read` from 4.8 to 1.9% of `site`, and the collector from 4.0 to 3.1%. Other changes to reads have a part in both |
| The edges' unread backlogs are joined once for each word | 0.35% of `site-failure` |
| The codec chooses a list's style once | 2.0 to 2.6 of the codec's 24 points in a profile of 27 turbines. The bytes are the same |
| A stopped gateway's holes are given without a look at its sensors | `Feed.Take` had a quarter of 1.35 cores during an outage. Such a beat now costs the same for any number of sensors |
| The heap is sampled every 2 MB, not every 512 KB | 0.4 to 0.9%. Heap profiles are four times as coarse |
| A heavy picture is pulled across 512 groups at a time | Its warm parts were 107 of 550 MB. On 27 turbines and three edges, peak memory was 677 MiB on average, against 714 and 854 in two earlier runs |
| A test of silence reads no values, and a task with nothing else reads its source once for each advance | `BenchmarkReview` from 88–157 to 30–78 ns a sample. Means and limits gained nothing that could be measured |
| A record is copied once as it is encoded | A reply of 256 KB from 246 to 97 µs, and half the garbage. That copy was 1.7% of all bytes allocated in `site-failure` |
| A backlog's cells are decoded into a shared room, or one that is grown once | `BenchmarkWatchOfSteadyTraffic` from 100 to 30 ns a sample. Such cells were 3.4% of all bytes allocated in `site-failure` |
| Old copies and births are sifted in buffers that are used again | They were 2.6 and 1.6% of all bytes allocated by three overloaded edges in `site-failure`. Not measured afterwards |

## What lost

| Design | Result |
|---|---|
| Huge pages for the heap | Worse. `ingest` on 27 turbines took 0.60 and 0.69 cores, against 0.51 and 0.50. Zeroing the pages costs more than the faults did |
| A timer slack of 1 ms on every thread | 13% fewer sleeps, and no less time: 0.45 and 0.57 cores, against 0.51 and 0.50 |
| Keeping Go's monitor thread backed off, by turning on the scheduler's trace | A fifth fewer sleeps, but only 1.41 and 1.43 cores against 1.45 twice. A panic then prints every goroutine |
| A second, inline decoder for like samples (`experiments/short-cuts/like-samples.patch`) | 26 ns a sample against 38, or about 1.3% of `site`. The format would be written down twice |
| Like sensors sharing a list's grid and style (`experiments/short-cuts/like-lists.patch`) | Recordings grew from 7.460 to 7.471 bits a sample, and the codec's bytes changed |

Two guesses were wrong. A table of pointers made the squeeze only a tenth faster. And a method call for each column made one-row trends twice as slow.

## What stands in the way

- **`site` at 2 cores.** Messages, syncs and the scheduler are about 40%, or 1.4 cores, and the parsers 0.6. The link's codec has 0.33. That is over 2 before any source stage or rule runs.
  Fewer messages would mean holding entries longer, which [hot-path](hot-path.md) tried.
- **`site-failure` at 3 cores.** It is above `site`, which is above 3. What failures add is reading the past, and the garbage of that: a read's reply is still copied at least five times between one log and the asker's entries.
- **`ingest` at 12 M.** The scheduler, sockets, TLS and the log take 42% of what a sample costs now, which leaves 8 points of the goal's 50 for source stages, trends and the collector. They have 58.
- **500 MiB.** That allows 335 MB of live heap, and about 440 are left. Packing the tapes would save about 50 MB for 0.5 to 1.5% more time. A shorter memory in the log would send more reads to the disk. Neither was built.

Two leads are open. A task that reads a lane on another edge never gives it a lull, which may be a tenth of a calm farm with the example rules. That is an estimate, from a profile of two edges.
And a float32 that line protocol prints in its shortest form costs 15.1 bits, not 13.6, and twice the codec's time, since no lattice describes it. That needs a new format.
