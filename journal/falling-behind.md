# A farm that falls behind must catch up

## The problem

`site` had never run at full size. When it did, its gateways fell behind within 15 s of the start and never caught up: after 95 s of the story, none of its lone alerts had a picture.
On separate machines, alerts had come 72 to 332 s after a power cut. No simulation had shown either, since virtual time has no processor.

Every figure here is from one run of `windsnap bench site` or `blackout` under `taskset` on 14 cores of a 32-core virtual machine, whose other cores were busy. A core there did about half its usual work.
Each edge wrote a processor profile every 5 s. The times are comparisons, and no benchmark.

The cause was no single slow function, but five loops in which being late made work that made the farm later.

| Loop | Share of the edges' time |
|---|---|
| A late entry makes tasks review. Each review read its span and 8 s to either side into 72-byte records, sorted them to drop the standby's copies, and packed them again | 13% before the storm |
| Health counted a sensor from its last half second, and otherwise decoded its last 15 s. A gateway half a second behind made that every sensor | 22% after it |
| After a lane moved, a feed was given all 38 s around the strays again. It sorted everything after each entry, under the lock that acknowledgements need. Gateways left that edge, which made more strays | 17%, and stalls of seconds |
| Every late sign of life logged a carry for each kind of switch, one after another, before any fetch was answered | 3% |
| Sifting a backlog's entries took the processor, and those that it had no time for were listed 16 s too wide | 7% |

## Reading field samples

| | Idea | Why not, or why |
|---|---|---|
| A | Shrink the records to 32 bytes, in columns | Perhaps 1.5 times, by estimate. It changes every rule about resends, clocks and gaps |
| B | Keep decoded stretches in a cache | A late entry voids just the part that is asked for |
| C | A short cut for entries in which there is nothing to decide: each sensor's times rise, in order of arrival, by at most 1.5 periods | **Chosen.** It has no rule of its own, and a property test holds it equal to the long way |

With 16 sensors on their own times, a read went from 372 to 122 ns a sample. Between the first version of C and the last, a feed went from 341 to 224, mostly because the decoder stopped writing a slice header through a pointer for each byte.
A feed has no second mode: it keeps the entries that it has not needed to sort in, and sorts them in if something odd comes.

Two wrong guesses. First, that all or nothing would do. But a review after an outage always has the resent message at its start and the hole at its end, so every review took the long way.
Then, that a steady start and a slow rest would do. The resent message is near the start. Now each chain in a span is found, and only the seams between them are read the long way.

## One budget for the past

Go shares two processors evenly among whatever can run. Thirty goroutines reading the past put a slice of 10 ms each in front of every one of an acknowledgement's eight steps.
So reading, sifting and compressing now take turns, of which an edge has one fewer than it has processors. Snapshot work gets every eighth turn while alerts' work waits.

With turns but before the quadratic repair was found, `site` was no better, and its storm's alerts took up to 50 s. A gate is no use against work that holds the live path's lock.

| Build | `site` |
|---|---|
| Before | Never caught up. The edges took all the cores that they could get |
| Short cut, and health without decoding | The same, on 7 to 8 cores |
| Turns, fewer carries | The same, on 9 cores |
| Repair only with what the edge lacks, sorted in among its neighbours | Steady on 5 cores. Lone alerts within 0.26 s of their samples, and their pictures within 0.78 s |

## A backlog of the whole farm

All ten edges of `site` were frozen for 15 s during its storm's window, and the gateways then sent what they had kept.

| Build | The last alert of that time came this long after the edges woke |
|---|---:|
| As above | 41 s |
| A feed says where an entry that continues its chain has made a difference, so it is not sifted. Only a steady start is read quickly | 32 s |
| Every chain is read quickly, and a review keeps its turn for 250 ms | 22 s |

The last change was found from a puzzle: alerts reached headquarters up to 25 s after they were raised. A review tells nothing until it has finished, and each of its steps had waited behind 250 other reviews.

Not tried: holding a frontier while its gateway is visibly catching up. That would spare most of these reviews, but every rule across turbines would wait for the slowest gateway.

## After a blackout

With snapshot work in the same queue, alerts that were due as the power returned took 3.8 to 17.7 s, with a median of 8.9. With it behind, they took 4.5 to 14.9, with a median of 6.5.
The goal is 3 s. Catching up costs about 6 s of processor time an edge: each task fetches its own 15 s of warm-up, and each fetch asks all ten logs.
Reading each group once for all its tasks, and each lane once from its standby, is the next thing to try.

## A flood of one's own making

In `flood`, 2,340 vibration sensors cross a limit every 60 ms, under `clear below` with no time. Each crossing was an alert, which is 39,000 a second, and the edges lost each other.
The small scenario has a period of 400 ms and six turbines, so it had passed.

| | Idea | Why not, or why |
|---|---|---|
| A | No episode ends until its value has been back for 250 ms | Built first, in one line. But a value is judged at its samples, so a sensor with ten-minute data would have cleared ten minutes later |
| B | An episode lasts 400 ms at least | A chattering key still rings 2.5 times a second |
| C | A value is not back until 400 ms after it last left | **Chosen.** It changes nothing for a fault that lasts, or for a slow sensor |

With C, that rule gave 2,374 alerts in one run, and all 62,604 of the run ended complete. It still breaks promise 7: the storm of 60,030 took up to 14.8 s at the farm, and lone alerts beside it 2.3 s, on 18 busy cores.
Sensors that all repeat just under 2.5 times a second would still swamp a farm.

## Two faults that shortcuts for lateness made

- A lone edge was made to show its alerts after 100 ms, and not 500. But connections break once more as a network heals, so a deaf edge took itself for alone just before the ledger reached it, and rang again for an old episode: in 27 of 60 orders. It must now have been alone for 500 ms.
- Reviews were made to rest for less. With no quorum, each one then found the same alert anew before it was old enough to be shown (seed 144060). An alert now keeps the time at which it was first found.
