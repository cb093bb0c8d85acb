# The way in: syncs, parsers and packing

**Problem.** `site` took 8 cores for 1.62 M samples a second. Parsing and encoding were 19% of that, disk writes and syncs 11%, and packing 3%.
Each field entry had a sync of its own on two edges: 2,670 a second, with the frames and wake-ups that go with them.

All figures are from a shared, busy machine. Where three are given, the versions were run alternately.

## The roofline

[experiments/roofline](../experiments/roofline) is a farm with real TLS, HTTP, two synced copies and the rules' sums, and no Raft, heartbeats, packing or snapshots.
`go run .` there took 0.76 cores for `site`, with its ten edges on three cores. An earlier run on 16 cores took 1.63. About half is the kernel's.
Its parsers know only the generators' shapes. They take 51 ns a sample for line protocol, 100 if the lines are shuffled, and 10 for Sparkplug.
AES-GCM runs at 5.5 GB/s, copies at 8 and CRC at 25, so the bytes themselves are nearly free.

## What each change gains

Thousands of samples a CPU-second of the edges, from `windsnap bench field influx-samples --edges 3 --turbines 27`, for 8 s on seeds 991 to 993. No picture is taken, and no block packed, in that time.

| | Runs | Median | Processor time |
|---|---|--:|--:|
| Before | 522, 474, 535 | 522 | |
| Shared syncs alone | 649, 596, 636 | 636 | -18% |
| Parsers alone | 686, 620, 655 | 655 | -20% |
| Both | 834, 791, 894 | 834 | -37% |

## Shared syncs

A field entry's copy leaves at the mesh's next 25 ms step, and each log syncs 2 ms after that step, so that one sync covers an edge's own entries and the copies.
Rules never waited for the disks, and an alert or a snapshot still hurries them. An answer now takes up to 27 ms longer.

That alone would hold a gateway that waits for each answer to 40 messages a second. So an entry goes at once if it is over 250 ms old or 2 s long, or if its turbine has sent in five steps in a row.
Age alone was the first idea. It fails for samples with no times, which never look old. Nor does a fast clock's backlog.
Holding that back made its offset 94 ms late in `TestSwitchInTheBacklogOfAFastClock`, and its record partial at the step. Any other delay of its last message would too, since the first measurement stands.
Letting QoS 0 wait for the 100 ms beat was not built: the other gateways of an edge already cause a sync at each step.

## Parsers

Nanoseconds a sample, from a message's bytes to its log entries: `go test -bench Decode` in `edge/ingest/influx` and `mqtt`. Telegraf's, Ignition's and Kepware's shapes are written by the benchmarks, and not captured.

| Shape | Before | After |
|---|---|---|
| Lines, sensor by sensor | 535, 561, 668 | 137, 177, 177 |
| Lines, by time | 759, 804, 917 | 209, 213, 230 |
| Telegraf's Modbus lines | 1,218, 1,492, 1,511 | 219, 221, 237 |
| Telegraf's OPC UA lines | 3,133, 3,448, 3,517 | 717, 729, 809 |
| Sparkplug with aliases, by sensor | 222, 222, 289 | 85, 110, 117 |
| The same, by time | 318, 340, 407 | 127, 142, 152 |
| Sparkplug with names and qualities | 468, 596, 668 | 150, 180, 205 |
| JSON, a record a sample | 630, 709, 820 | 344, 412, 474 |
| Telegraf's JSON | 1,100, 1,223, 1,369 | 877, 1,096, 1,111 |
| Kepware's JSON | 3,115, 3,789, 4,891 | 421, 554, 555 |

The real programs' shapes cost up to six times the generators', which no scenario showed.

- **Line protocol** has a one-pass reader for the usual lines, with tags, escapes and texts. The library keeps the rest, and every error. A fuzz test holds the two together. It found at once that the library refuses bad UTF-8.
  A cache of parsed tags for each connection was passed over: gateways that connect for each write would always miss it. Only the last line's are remembered.
- **Names.** The guess "the one that followed last time" failed twice for each sensor that sent several samples in a row. The last name is now tried first.
  Unknown names are remembered too, since each Kepware id was first looked up whole, in vain.
- **A loop's own variable** is copied for each round since Go 1.22. That seems to have been much of the time for a Sparkplug metric, so its field is declared outside.

## Packing

A block was built in new buffers, and copied once more, which was an eighth of an edge's garbage. The buffers are now kept, at about 12 MB, and planes are cut eight words at a time.
`BenchmarkPack` went from 316, 469 and 404 MB/s to 623, 644 and 676. The two were not timed apart.

## Not built

- **Frames as entries.** The sections are already by kind and sensor, and no larger than the skeleton's frames. The parsers still fill a 40-byte reading for each sample and then encode it, and so take 2 to 11 times the skeleton's time.
  On `three-edges` line protocol's parsing is now 4% of an edge's time, and preparing and encoding entries 3%. Most of a frame's gain would be the readers', so it has to come with a new source stage.
- **Writing each copy once.** `ingest` writes 6.7 bytes for each copy of a sample, as a tail and then as a block, and packing was 14% of its time. To keep the tail and write only an index would save most of that.
  But the budget would hold about 40% less, and a read of one kind from disk would read all kinds, an entry at a time. Those are estimates. Both designs need running under a storm that reaches past the 40 s in memory.
