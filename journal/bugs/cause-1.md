# cause-1: a slow clock and one broken path gave a confirmed false silence

**Found by** a study of the code, and then shown in the simulation.

**It showed** on line protocol and MQTT, with a field clock 60 s slow and the path between two of three edges cut for 20 s. The gateway never paused, and a `silent` alert stood.

**Cause.** A stray counts as heard when it arrived. `repair.note` marked only its samples' times as being elsewhere, so a review read the time of its arrival from one log.

**Fix.** Other edges are asked for all from a stray's time up to its listing.

**Cost.** Reads of that time ask every edge.

**Test.** `TestStraysOfASlowClockCountAsHeard`.
