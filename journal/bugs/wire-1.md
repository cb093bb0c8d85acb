# wire-1: a cut-off edge's Modbus polls replace kept samples

**Found by** an independent test of the clients and connectors.

**It showed** when an edge returned from 60 s alone. Half of a complete record's samples got other values, and confirmed alerts were withdrawn.

**Cause.** Of two polls for one slot, the first to arrive at its own edge stood.

**Fix.** That of the later view stands, and an edge does not write a held poll whose slot the farm has.
Keeping both was not built: it would double the sensor's rate, and keep [wire-10](wire-10.md)'s wrong values. So a peak that only the lone edge polled is left out, and its provisional alert is withdrawn.

**Test.** `TestOfTwoPollsThatOfTheLaterViewStands` in `edge/ingest/field`.
