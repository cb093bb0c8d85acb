# fleet-1: a farm that is catching up passes its work from edge to edge

**Found by** one farm's run of `fleet-faults`, with 36 turbines on 8 cores, of which the host withheld 23%. After a stall it was not back in six minutes. It showed again in `stages`, on separate edges of two cores.

**Cause.** While all edges are full, each is late in turn. That one was judged slow and gave up its work, and took it back by eighths. Each move has tasks read their past again and lanes start their feeds, which made the next edge late. The shares changed 57 times in three minutes.
Sifting resends took a quarter of the edges' time, over half of that in one sort.

**Fix.** Each edge tells whether work mostly waits for a turn. While half of the others say so, an edge keeps its work unless it has been next to stopped for 5 s (`edge/presence/pace.go`).
The sieve passes over copies before it sorts: `BenchmarkSiftingAResend` went from 40 to 13 ms.

**What failed.** The first version only asked for less processor time, under 0.3 of the others'. Five edges still gave up their work in five minutes, on hosts that withheld cores in bursts.

**Cost.** In a full farm, an edge that crawls is found after 5 s, and not 0.3 s.

**Tests.** The transcript `full_farm.txt`, and `TestAnEdgeIsFullOnlyWhileWorkMostlyWaits`. The simulation's computing takes no time, so no seed draws this.
