# load-5: a returning edge took eight times its memory, and its alerts were late

**Found by** an independent test of failover under load.

**It showed** after an edge was frozen for 45 s, with 700 sensors a turbine that each have their own times. Its memory went from 254 to 2,113 MiB, and alerts took up to 3.3 s.

**Cause.** The lateness was that of [load-4](load-4.md). The first guess was that the memory was too, but with large steps taking turns it still reached 2,933 MiB.
A task's queue of runs kept the room of its largest backlog for good. With a run for every two samples, that is about 20 MB a task.

**Fix.** A task gives that room back once it has worked through it. On real processes the peak is now 801 MiB, from 272, and the slowest alert took 1.08 s.

**Left.** That is only just under three times, and the slowest alert was confirmed after 9 s. Full size has not been measured.
In release 0.4.0 it is over three times again, which is not diagnosed. On four cores of a busy computer, two runs went from 336 to 1,174 MiB and from 354 to 1,202 MiB. Their slowest alerts took 5.6 s and 2.1 s.

**Test.** `TestATaskKeepsNoRoomForABacklogThatItHasWorkedThrough` in `internal/rule/stage`.
