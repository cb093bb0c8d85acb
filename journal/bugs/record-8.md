# record-8: a source's own silence was relabelled `hold_full`

**Found by** an independent test of storage.

**It showed** in a later revision, once the log had dropped the time around a 6 s silence.

**Cause.** The cut shrank to the gap, so its neighbours were dropped, and the log joins its losses across pauses of up to 15 s.

**Fix.** That of [record-4](record-4.md): the neighbours stay pinned, over more than 15 s.

**Test.** `TestASilenceKeepsItsReasonOnceTheLogHasMovedOn`, in the simulation.
