# peers-1: one Modbus register costs its neighbours, or the whole turbine

**Found by** an independent test against stand-in controllers.

**It showed** with exception 4, 10 or 11, or no answer, for one register. Oil at 120 °C raised no alert.

**Cause.** Only exceptions 1 to 3 split a block, and most others ended the connection.

**Fix.** No exception ends a connection, and all but busy split a block. One that gets no answer is asked for on a second connection, since each try would else hold up the rest for 3 s. A refused slow sensor is asked again within its slot.

**Test.** `TestARegisterCostsOnlyItselfAndOnlyWhileItIsRefused` in `edge/ingest/modbus`.
