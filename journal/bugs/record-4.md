# record-4: after a long outage, records were partial with nothing missing

**Found by** an independent test of storage.

**It showed** as `hold_full` at the ends of windows of slow sensors, once the log had dropped all but what was pinned.

**Cause.** Pins covered only the window. A read needs the samples just outside it to know that its ends are whole.

**Fix.** Pins cover all that a read of them asks for. That is 8 s more on each side, or more for sensors slower than 0.5 Hz, and it counts against the outbox.

**Test.** `TestTheOutboxShowsThatAWindowsEndsAreWhole`, in the simulation.
