# wire-1: A cut-off edge's Modbus polls replace kept samples, and a true, confirmed alert is withdrawn

**Found by** an independent test of the clients and connectors.

- **Steps:** Edges poll a register that changes from poll to poll, as vibration does. The third edge, neither writer nor standby, is cut off for 60 s, so it polls by itself. The device gives it the value of 50 ms later. The other two catch three peaks. The alerts are confirmed and a complete record is saved. The edge returns.
- **Expected:** nothing that was kept changes.
- **Got:** about half of the record's 361 samples (173 to 191) have other values in its next revision. One of the three critical alerts is withdrawn, since its peak is gone. In one run all three were.
- **How often:** 3 of 3.
- **Cause:** all edges date a poll by its slot, and `direct/write.go: sessionIn` decides between two values of one slot by view and edge number, not by which was kept and judged. Why only about half are replaced was not traced.

**Open.** No fix is in force.
