# load-5: a returning edge took eight times its memory, and its alerts were late

**Found by** an independent test of failover under load.

**It showed** after an edge was frozen for 45 s, with 700 sensors a turbine that each have their own times. Its memory went from 254 to 2,113 MiB, and alerts took up to 3.3 s.

**Cause.** The lateness was that of [load-4](load-4.md). The first guess was that the memory was too, but with large steps taking turns it still reached 2,933 MiB.
A task's queue of runs kept the room of its largest backlog for good. With a run for every two samples, that is about 20 MB a task.

**Fix.** A task gives that room back once it has worked through it. On real processes the peak is now 801 MiB, from 272, and the slowest alert took 1.08 s.

In release 0.4.0 it was over three times again: from 336 to 1,174 MiB, with alerts of up to 5.6 s, on four cores of a busy computer.
Tasks whose samples lie inside their limits now [read their past a few at a time](../reading-the-past.md), after the others. In one run on eight quiet cores, memory then went from 364 to 889 MiB, and the slowest alert took 0.56 s.

**Tests.** `TestAfterAFailoverATaskThatWillAlertGoesFirst`, and `TestATaskKeepsNoRoomForABacklogThatItHasWorkedThrough` in `internal/rule/stage`.
