# backlog-5: while a full-size farm catches up, a first revision blames a sensor for one sample

**Found by** `windsnap bench backlog --seed 8802`, in its one full-size run, on an overloaded computer.

**It showed** in 4 of 201 alerts. Revision 1 lacked 20 or 40 ms of one fast sensor, as `source_silent`, though the gateway had sent that. Every record ended complete.
The same run had 96 late alerts, and sent 45 MB where one copy of its snapshots needs 37.

**Cause.** Not known. The guess is that a piece ends just past what had been read, and that headquarters writes a revision before the later edition of that seam has come.
Snapshots' work now rests while the farm is behind, which would make that likelier. Whether 0.3.0 does the same was not tried.

**State.** Open.
