# time-3: a slow clock put a complete record's streams 40 s apart, with no mark

**Found by** a story that compared a record with the true times.

**It showed** thus. One of a turbine's two line protocol gateways was 40 s slow. The oil overheated and the power fell at one instant, and the record had them 40 s apart.

**Cause.** A slow clock and a steady delay give the same input. The farm took it for a delay, and didn't say that it had chosen. The simulation passed, since it took the stamps for the right times.

**Fix.** The record calls the stream `unverified` and gives its lag, and so does an alert that is raised on it. A second snapshot has the window that a slow clock would mean. See [timings](../timings.md).

**Test.** `TestSlowClockOrSteadyDelay` in the simulation.
