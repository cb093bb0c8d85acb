# wire-8: Slow Modbus registers all fall due at once, and blind the fast ones

**Found by** an independent test of the clients and connectors.

- **Steps:** No fault. A controller answers in 20 ms. The sheet has oil temp at 10 Hz, a trip switch, and 120 scattered counters at one in 20 s. That is a third of what a connection can do. Both faults last 1.5 s.
- **Expected:** two alerts, and a complete record.
- **Got:** 0 of 2. Neither edge asks for the oil for 2.5 s, and its record has 77 of 101 samples, as `source_silent`. By the code that recurs every 20 s, so no record can be complete.
- **How often:** 3 of 3.
- **Cause:** `modbus/modbus.go: pollDue` reads every due block in one pass before it returns to the fast ones, or delivers. All blocks of one rate share a slot's start, on both edges.

**Open.** No fix is in force.
