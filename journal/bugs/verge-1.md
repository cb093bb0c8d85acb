# verge-1: on a farm that reads OPC UA, one edge's restart starts a collapse that doesn't mend

**Found by** an independent test at the farm's limits, with 60 turbines on three edges of two cores.

**How it showed.** After one edge was killed and restarted, the farm went from 1.5 to 5.2 cores and to 8.5 GB an edge. 31 of 46 alerts had not been raised 80 s later.

**Cause.** A reader compares its messages with the logs whenever another edge's status is late, so most when edges are busiest. Each comparison decoded all of the turbine from 3 s before its messages up to the present, once for each kind.
A fill or a takeover also compared everything held, including what only waited for its disks. Nothing bounded a comparison, or the messages that waited for a reader, in bytes.

**Fix.** Periodic samples are looked for at their own times, and decoded in one pass (`direct/gather.go`). Those with a doubtful clock are still found by arrival, but only around their messages.
Only a takeover or a first value looks at changes up to the present. What is written or kept is not compared again. A backlog is compared in slices, one long message takes room from the scheduler, and a connection waits once half a million readings do.

**Tests.** `direct/cost_test.go`. A standby that was 2 s late read 140 bytes of the logs for each new one, and must now stay under 20 at 2 s and at 20 s.

**Cost.** A reader that stays behind leaves its backlog in the server's queues sooner. If those overflow at both edges, that is a listed gap.

**Measured.** Ten turbines, with all machines on two cores, and two edges away for 50 s. One run each, 70 s after their return:

| | Last alerts on time | Not raised | Cores | An edge's peak |
|---|--:|--:|--:|--:|
| Before | 0 of 14 | 13 of 58 | 1.7 | 1,550 MiB |
| After | 14 of 14 | 0 of 58 | 0.5 | 473 MiB |

**That only partly mended it.** With 15 turbines and the rule of silence on those two cores, 9 of 43 alerts had not been raised 75 s after one edge's restart, at 1.2 GB.
Four runs with 60 turbines all failed, at 4.9 to 6.1 GB, but other work took 30 to 60% of their cores throughout. Comparing was 12 to 14% of an edge's time in them, where it had been 41 to 46%.
Feeds that take two edges' copies of one time, and checks of clocks, then cost more. A standby that is overloaded itself still copies what a late writer has yet to write.

The finder's script then took turns on 23f15de6 and c55e739b, on a 32-core AMD EPYC virtual machine with 8 cores to a farm. Only in the last of three pairs did the host withhold no time. That pair, up to 75 s after the edge's return:

| Turbines | Not raised, before | After | An edge's peak MiB, before | After |
|--:|--:|--:|--:|--:|
| 30 | 0 of 43 | 0 of 43 | 1,091 | 870 |
| 45 | 26 of 43 | 0 of 43 | 6,534 | 1,106 |
| 60 | 22 of 37 | 21 of 43 | 7,869 | 4,865 |

In the other two pairs the fixed program failed at 45 and 60 turbines, and once at 30. So the cliff had only moved.

**The second fix.** Nobody copies for a writer that is only short of time, and that goes on in order. What an edge holds has a budget in bytes.
The finder's case now passes with 31% of the cores' time withheld, and with 90 turbines every alert is raised. With half withheld, the farm is behind before any fault. [late-readers](../late-readers.md) has the design and the figures, and `direct/load_test.go` the tests.

**Its cost.** On a busy edge, a standby waits longer for a connection that has stalled: by eight times the edge's own wait for a processor.

**Silences.** Six were confirmed in a starved run, and not traced. A sensor can be silent by its arrivals while its samples wait in the server for a busy edge, or for the rest of a backlog, so a writer now lists that time as [held back](held-silence.md): `TestWhatWaitsInAWritersServerIsHeldBack`.

**What is left.** A report-on-change kind is read back to its last carry at each comparison. That doesn't grow with lateness, but a farm whose fast sensors all report on change gains less.
