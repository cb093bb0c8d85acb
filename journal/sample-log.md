# The sample log

## The problem

An acknowledgement meant two machines' memory. After a blackout of 5 s, a window lacked 28.7 of its first 30 s, all acknowledged.
So every sample must be on disk before it is acknowledged, at 1.8 MB/s an edge (7.7 with every sensor at 100 Hz), for about 0.01 cores.

The log is written and read across each other. An entry is 100 ms of 57 kinds, and a rule that is judged again reads an hour of one kind.
Beyond its budget, it must keep a few spans of a few kinds for days.

## Options

| Option | Cost | Verdict |
|---|---|---|
| Write once, as it comes, with an index | 156 GB a day. An hour of one kind is 36,000 reads of 180 bytes. Uncompressed, 8 GB keep 74 minutes | Reads too slow on a cold disk |
| A file for each turbine and kind | 1,026 files to sync on each beat | No |
| Pebble, keyed by turbine, kind and time | 10,000 keys a second, a write-ahead log and then compactions. It waits for the disk with locks held, and ends the process when a write fails | No |
| **A tail file for commits, packed every 16 MB into a block by turbine and kind** | 248 GB a day. An hour of one kind is two reads in each of 390 blocks | Chosen |

Only the last was built, and the rest is arithmetic. The second write costs 60% more wear, and buys two hours in the budget and cheap reads.

Compression was measured on chunks of one kind, from 9 s of 18 simulated turbines. The figures are the share of bytes left, and cores.

| | Usual load | All at 100 Hz |
|---|---|---|
| S2 | 0.65, 0.0037 | 0.68, 0.017 |
| **Byte planes, S2** | **0.58, 0.0034** | **0.55, 0.013** |
| XOR with the entry before, planes, S2 | 0.56, 0.0037 | 0.55, 0.012 |
| XOR with the row before, planes, S2 | 0.55, 0.0045 | 0.54, 0.011 |
| Planes, zstd at its fastest | 0.47, 0.0097 | 0.47, 0.033 |
| XOR with the entry before, planes, zstd | 0.43, 0.011 | 0.45, 0.035 |
| XOR with the entry before, planes, Huffman | 0.43, 0.010 | 0.45, 0.034 |

I expected differences to matter most. They hardly do under S2, which has no entropy coder, and the low bytes are noise. Planes need no knowledge of what they hold.
zstd would take the whole CPU allowance to save a fifth of the blocks, which is 7% of the bytes written.

## What was chosen

**One rule for last values.** An entry *reaches* over its span or, if it has changes, on to the Carry that replaces it. A read returns what reaches into its span,
a pin keeps what reaches into it, and a loss is the reach of what was dropped. So the three can't disagree.

**Sifting in place of copying forward.** The oldest block is replaced by a smaller one with the same stamps. Stamps stay in order, and nothing passes through the tail twice.
Neighbours are joined when the older is at most twice the newer, so a day's outage makes few files and copies no byte often. One remnant a second is held against the pins again.

**Segments end by size.** Ending them every 10 s would give a farm that sends 10 kB/s some 80,000 files.

**No file is trusted after a failed sync, or a restart.** Linux may mark the pages clean. The tail is written anew from memory, and only then counts as synced.

**Damage is told from a torn write** by the stamp that was synced, which each later entry carries. Damage to the very last commit before a crash still looks torn.

**A full disk** can't take the note of what is about to be dropped. So 64 MB are set aside, and given up for that.
When another program filled an 800 MB tmpfs under the 100 Hz load, the log refused entries for half a second, freed 200 MB, and lost nothing that was pinned.

**The default budget follows the load.** 16 GB held 20 minutes of `dense`, where an hour is promised. It now rises to what the last hour took, and a twentieth more, while a tenth of the disk stays free.
A share of the disk was the other option. But a quiet farm would then fill 400 GB with times that nothing reads, and every census and scrub walks all of it.
After ten minutes the hour is extrapolated, so that health can name a small disk before anything is dropped.

## What failed

A test plays random appends, pins, reads, power cuts and slow and failing disks against a plain list. It found one fault in the design: any later Carry let an entry go.
But the time just *before* a new Carry is still within the budget, and needs the old one. Now only a Carry that is itself beyond the budget replaces anything.
Another test found that a deleted block came back after a power cut, beside the note that it was lost. After those fixes 2,000 histories passed, and 300 under the race detector.

## Cost

    go test ./internal/edge/log -run XXX -bench Load -benchtime 100x -cpu 2

One edge's 18 turbines in real time, on ext4 on a virtual disk, AMD EPYC, with the machine busy (load about 90 on 32 cores). The slower syncs are added delays.
The wait is from Append to the sync, with nobody hurrying. Bytes are the kernel's count for the process, without the file system's journal.

| Load | Sync | Wait, median and p99 | GB a day | Cores, whole process |
|---|---|---|---|---|
| Usual | As it is | 61, 100 ms | 248 | 0.030 |
| Usual | +10 ms | 72, 112 ms | 248 | 0.035 |
| Usual | +200 ms | 312, 771 ms | 246 | 0.027 |
| 100 Hz | As it is | 62, 103 ms | 1,024 | 0.055 |
| 100 Hz | +10 ms | 73, 130 ms | 1,024 | 0.064 |
| 100 Hz | +200 ms | 351, 813 ms | 1,021 | 0.060 |

A profile at the usual load puts 0.011 cores in the log: 0.0074 packing, 0.0016 committing, 0.0011 appending and 0.0009 sifting. Most of the rest that it shows is
the scheduler waking for the benchmark's timers. The p99 on a slow disk is a new tail file, which takes two more syncs.

With 8 GB (two hours) on a disk in memory, `-bench FullLog`: opening takes 48 ms, or 420 ms if it was closed with a backlog still to pack.
An hour of one kind takes 25 ms, a minute of a whole turbine 20 ms, and the last second 29 µs. A cold disk was not measured. Opening would add two small reads for each of 850 files.
