# cable-2: a steady OPC UA value that was bad for a second is never asked for again

**Found by** an independent test of the clients and connectors.

**How it showed.** A turbine's state came back from a failure with the time of its last change. It raised a false `silent` alert, and a rule that it gates missed one.

**Cause.** The old time was taken for a clock of the sensor's own, and such sensors were never asked for. A steady sensor that truly had its own clock was silent too.

**Fix.** A change of status shows nothing of a clock, and a value that returns with an old time is dated by its publishing. A sensor with its own clock is asked for, and the answer is dated by that clock (`opcua/steady.go`).
Quiet counts from the last publishing. It counted from the source time, so a new connection asked at once, and gave such a sensor a sample 30 s ahead of its others.

**Test.** `TestASteadyValueIsSampledByItsOwnClockWhateverTimesItHasHad`.

**Cost.** A connection's first such sample comes 1.5 s later. Until a sensor has changed on a connection, nothing shows its clock, and it goes by the server's.
