# Writing each copy once

**Problem.** A sample was written to a tail, and a few seconds later again, compressed, to a block. That was 6.6 bytes for each copy in `ingest` and 14.9 in `site`, and nearly 3 TB a day for a box of `dense`.
Packing was 14.8% of an edge's time in `ingest`, and committing 6.6%.

All figures are single runs on a shared machine with a load of 40 to 150. Bytes and shares of a profile can be trusted, and times only roughly.

## Options

| Option | Bytes a sample, usual load and 100 Hz | Verdict |
|---|---|---|
| A tail, and then a block of byte planes under S2 | About 8; 6.6 | As it was. Remnants still use those blocks |
| The tail as it came, and an index | 5.5; 4.3 | The budget holds 40% less. A run's header is 48 bytes, and the usual run has only 32 samples |
| S2 on each entry | Not tried | A block's gain comes from 9 s of one kind. It would cost all of packing's time |
| Differences, packed in bits by eights | 3.2; 2.2, without headers | Counted, not built |
| **XOR with the row before, keeping 0, 2, 3 or 4 bytes** | 3.2; 2.4, without headers | Chosen. It needs no shifts across bytes, and replaces a copy that the commit made anyway |

Field sections are already short, and are written as they are.

**The unit that is read.** An index row for each section would have cost 0.3 bytes a sample, and a header that stands alone 0.6.
So neighbouring sections share a *bundle* of up to 2 kB, with one checksum, and headers that follow from the first. The index is then 1.8% of its tail.

**Two files.** Appending the index to the tail would have kept one file for each segment. But a crash in that append looks like damage to a synced file, and ruling that out takes a third kind of name.

## What it gains

| | Before | After |
|---|--:|--:|
| Bytes for each copy: `ingest`, 27 turbines on three edges | 6.64 | 2.54 |
| `single`, the same | About 8 | 3.74 |
| `site`, full size | 14.9 | 7.9 |
| The log's share of `ingest`'s profile | 21.4% | About 13% |

Of that 13%, squeezing is 5.6. At full size, `ingest` wrote 2.57 bytes, and committing was 8.2%. In `site`, the commit now walks each entry's sections, which are out of the cache by then. That takes back most of the 2% that packing cost there.

## What it costs

`BenchmarkFullLog`, cut down to 800 MB, in milliseconds. Cold is after the kernel has dropped the files' pages.

| Read from disk | Blocks, warm and cold | Tails, warm and cold |
|---|---|---|
| A minute of a whole turbine | 29, 46 | 24, 36 |
| Ten minutes of one kind | 10, 24 | 31, 150 |

So one kind from beyond the 40 s in memory takes a system call for each entry, and three to six times as long. That falls on rules with long look-backs as they start, and on storms that outlast the memory.
The first is 0.2 to 0.9 s for an hour of a group. In the second, it adds 2 ms to a group's minute, for which the codec takes over 20. Over all of `three-edges` with 27 turbines, its failover and storm included, reading bundles was 2.4% of the edges' time.
The wear and the packing were paid all the time, so this is the better trade.

A first version asked the kernel to prefetch every bundle, which was 39% of the reads' time. It now does so only once a read has been slow. With that, and by stepping over unwanted runs, the warm read went from 62 ms to 31, which is scaled up from a read of 100 s.

**A wrong first try** left the tail's size out of its segment's, so the budget never filled. No test saw that, and the benchmark wrote 35 GB. `TestTheBudgetCountsWhatTheFilesTake` does now.

## Long logs

Every read and commit walked all segments with the lock held. No scenario lasts long enough to show it, but an hour of `dense` is thousands.
Each segment now bounds the times of all up to it, so a read finds its first by bisection. That was not timed.
