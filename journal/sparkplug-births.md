# What a Sparkplug birth leaves open

**The problem.** Each NBIRTH begins a node's numbers again, and data names no session. So the numbers show neither [which birth a message is of](bugs/alias-races.md), nor [what was lost just before one](bugs/lost-before-birth.md).
A node's own connection has neither problem. Its will tells it from a relay's: the standard has a node register its NDEATH. With no will, it must bring one node, and subscribe to just its commands.

## Which birth

| Option | Why not, or what it costs |
|---|---|
| Less slack than 20 ms, or hold all data for a while | A timer would decide, and a birth may be any time late |
| Doubt all data that is stamped before its birth | A clock's step back would blind a node whose aliases never change |
| Keep the last payloads, and read them again | A copy of each message, and a limit beyond which values stay wrong |
| Void samples by their arrival | A birth often shares a write with the data that overtook it |
| **Compare the births' aliases, and make bad what was read by those that differ** | Chosen. A device keeps up to 64 spans of times. Nothing changes for a node whose aliases stay |

Of 240 drawn stories, 53 had a good value of the wrong sensor. Now none of 3,000 has.
On real processes, 60 samples that overtook their birth by 6 s became bad, and their confirmed alert was withdrawn within 80 s.
The cost: around a birth that changes aliases behind a relay, right samples may be refused or made bad, as when data has that birth's own millisecond.

## Before an NBIRTH

| Option | Why not |
|---|---|
| Always unknown from the last message | Each rebirth would begin every hold again, which is [cable-7](bugs/cable-7.md) |
| Unknown only if the birth has another value | A lost pulse would pass as sure |
| **Unsure, and unknown if the birth has another value** | Chosen |

Four tests of `moved_test.go` had a switch sure in just that time. Three are about a node's own connection, and now give it its will. The fourth now looks before its last message.

## Memory

Each node could hold 1 MiB behind a gap whatever the others did, and have 262,144 entries in its book. Now an edge has 256 MiB for the first and 128 MiB for the second, besides 64 KiB a node, and births and deaths.
All of it is in the logs too. A node past the first bound waits for a birth, and a book past the second is filled again as often as it takes.
One clerk at a time loads a long backlog, five minutes of the logs at a time. That one's marks are outside the bounds.
With the bounds at 64 and 128 KiB, four nodes that had held 507 kB kept within them, and all 1,808 samples were read.

**A wrong guess:** that the marks of what has been read should count while a backlog is loaded. They would leave its book no room.

## Decoding

`BenchmarkDecodeSparkplug/by-sensor/1000`, 20 alternate runs on a busy machine: the median was 157 ns a sample before and after, and the best 104 and 111. Converting each metric's time had seemed to cost 15%, so it is compared in milliseconds.
