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

## Answers on the steps

With ten edges, the mesh's writes were 10.6% of `site`, its reads 6.8%, and the scheduler, which mostly wakes for those, 11.8%. Three edges hid that: there the writes were 4.1%.
An entry's two acknowledgements each left at once, in a frame of their own. And a peer whose messages had already gone with an offer still got an empty frame at the step.

Now each acknowledgement waits for a step too, as long as the answer then comes within 80 ms. That would slow a gateway that waits for its answers, and with it alerts.
So the taker allows it only after ten entries in a row that did not follow an answer within 10 ms. A limit on the time between messages was the first idea, but jitter crosses any such limit, and a flush of several requests begins with a long pause.

In 50 s of `site`'s farm, the mesh's writes went from 25.3 CPU-seconds to 10.9, its reads from 14.1 to 8.7, and the scheduler from 28.1 to 16.5, of 238 in all. Those are single profiles, and the second also had lanes' owners.

Three smaller changes were not timed. The log sits out its beat while every step syncs. MQTT sleeps to gather only once another message has come.
And a stream at QoS 0 is no longer taken for a gateway that waits, so it has 40 syncs a second, and not one for each entry.

Not built:

- Offers that wait for a step would add up to 25 ms to every alert.
- A sync at every other step would save about 2.5%, but two fifths of the answers would need their own frames again.
- A taker that keeps the second copy itself would halve the frames. But the standby must have the entries to take over, and the audit goes by that.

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

### Reading by likeness

A program writes all of a message's lines or records alike. So the last one that was parsed becomes a pattern, with holes for its sensor, node, value and time, and the next is compared with that. Fuzz tests hold each to the general reader.
Names are found in a table with no lock, Sparkplug's usual metric is read in one go, and an entry is no longer decoded only to count its samples, which was 1.1% of `site`.

| Shape | Before | After | After, with 30 sensors a turbine |
|---|---|---|---|
| Lines, sensor by sensor | 181, 182, 319 | 129, 141, 153 | 249, 282, 284 |
| Lines, by time | 228, 287, 324 | 184, 205, 206 | 337, 352, 368 |
| Telegraf's Modbus lines | 233, 283, 314 | 200, 215, 290 | 429, 435, 620 |
| Telegraf's OPC UA lines | 675, 856, 1,094 | 485, 505, 577 | 645, 709, 1,096 |
| Sparkplug with aliases, by sensor | 95, 114, 122 | 70, 87, 112 | 215, 218, 290 |
| The same, by time | 133, 135, 143 | 72, 98, 132 | 244, 321, 489 |
| Sparkplug with names and qualities | 173, 232, 268 | 156, 224, 255 | 345, 393, 601 |
| JSON, a record a sample | 374, 472, 603 | 223, 232, 268 | 382, 468, 645 |
| Telegraf's JSON | 727, 794, 1,118 | 245, 271, 323 | 544, 579, 676 |
| Kepware's JSON | 510, 568, 745 | 287, 308, 370 | 483, 499, 748 |

Finding names' and numbers' ends eight bytes at a time gained nothing that could be measured on lines by itself. Nor did `site`'s profile show any gain for its lines: 10.0 CPU-seconds before, and 12.2 after, when AES took 8% longer.

## Small and large messages

Millions of samples a CPU-second, from `windsnap bench field FORMAT --edges 3 --turbines 18`, for 6 s, once each. These gateways wait for each answer.

| Message | JSON | Sparkplug | A line a row | A line a sample |
|---|--:|--:|--:|--:|
| 10 ms | 0.18 | 0.20 | 0.20 | 0.20 |
| 1 s | 1.08 | 1.55 | 1.54 | 1.44 |

So the worst gap that is left is a gateway that sends a hundred messages a second and waits for each. Every message then has four frames and two syncs, whatever its format. Steps of 5 ms for such gateways would share some, and were not tried.

## What is left

At full size, the way in is about 45% of `site`'s profile and 35% of `ingest`'s, and none of it stands out. In `site`, parsing and encoding are 13%, the mesh's sockets 12%, commits 8% and gateways' sockets and servers about 10%. The scheduler adds 10%.
One of the mesh's two hops would go if a gateway's edge were its lane's primary, as it is in the skeleton.

## Packing

A block was built in new buffers, and copied once more, which was an eighth of an edge's garbage. The buffers are now kept, at about 12 MB, and planes are cut eight words at a time.
`BenchmarkPack` went from 316, 469 and 404 MB/s to 623, 644 and 676. The two were not timed apart.

## Not built

- **Frames as entries.** The sections are already by kind and sensor, and no larger than the skeleton's frames. The parsers still fill a 40-byte reading for each sample and then encode it, and so take 2 to 11 times the skeleton's time.
  On `three-edges` line protocol's parsing is now 4% of an edge's time, and preparing and encoding entries 3%. Most of a frame's gain would be the readers', so it has to come with a new source stage.
  Once that stage decoded each entry only once, a columnar section was weighed again, and passed over: it is larger, and entries are over half of an edge's memory.

Each copy is now [written once](writing-once.md), so only remnants are packed.
