# peers-1: One register costs its neighbours, or the whole turbine

**Found by** an independent test of the product against other makers' programs.

- **What happens.** With exception 4, its whole block is never read, and the warning names the block's first sensor, which is sound. With exception 10 or 11, or no answer, no sensor of the turbine is ever read. The oil is at 120, and there is no alert. modbus-serial's server showed the first.
- **Cause.** `edge/ingest/modbus/modbus.go`: `pollDue` splits a block only for exceptions 1 to 3. Any error outside `lasting` and `passing` ends the connection before `poll` has delivered what it read. `warnings` names `b.sensors[0]`.
- **Right.** No exception ends a connection. Split a block that goes on failing while others answer, and name the sensor at fault.

**Open.** No fix is in force.
