# verge-3: a farm that polls Modbus at 100 Hz stays overloaded once it has missed polls

**Found by** a run for [verge-1](verge-1.md), with six reference turbines, the rule of silence, and all machines on two cores.

**How it showed.** With no fault, the edges went from 0.5 to 1.6 cores, and stayed there. After 30 s at a tenth of a core each, 15 of 43 alerts had not been raised a minute later, and 24 in a second run.
It has not been tried with cores for each edge.

**Cause,** from a profile. Tasks' reads took 33%, and sifting late entries 15%. Polled samples are never read as a chain. A poll that the standby makes up is late input, and the work on that probably has more polls missed.

**It is open.** A standby that copied as soon as the writer had passed a gap changed nothing in virtual time: the frontier had waited for its copy anyway.

**Test.** `known/cases/found/readers_feed_on_themselves.py`, with `wiring=modbus`.
