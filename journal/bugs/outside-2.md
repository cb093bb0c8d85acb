# outside-2: a Modbus device that is slow to wake is never read

**Found by** an independent test with the brokers, controllers and files that sites have.

**How it showed.** A device passed over the requests of each connection's first second. There was no sample in 50 s, over 34 connections. Release 0.5.0 read it.

**Cause.** Since [field-5](field-5.md), every timeout ended the connection, so each request was a connection's first.

**Fix.** Until a device first answers, some connections outlast one or three timeouts. Later ones, and the prober's, are given as many as that took (`modbus/habits.go`).

**Not chosen.** To keep every connection, or each for longer than the last. A device that hangs on a wrong register needs many new ones.

**Cost.** On such a device, a wrong first register holds up the others for 3 s more.

**Test.** `TestADeviceThatPassesOverRequestsByWhenTheyComeIsReadWhole`.
