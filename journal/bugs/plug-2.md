# plug-2: a quiet Sparkplug node's reconnection raises a confirmed false silence

**Found by** an independent test of the clients and connectors.

**How it showed.** A node behind a broker was away for 0.3 s. `silent for 30s` rang, dated 35 s earlier, and a record lacked a minute of its door.

**Cause.** The fix of [wire-9](wire-9.md) made values unknown for up to 90 s before a will. But a broker sends the will at once if the socket closes, and the farm can't tell that from a timeout.

**Fix.** That time is unsure as `connection_lost`, which is true in both worlds, and which `silent` hears.

**Test.** `TestADeathThatComesLateCountsFromBeforeItsArrival`.

**Cost.** A new notice in the log. A true death's silence counts from the will's arrival.
