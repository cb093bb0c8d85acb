# wire-8: slow Modbus registers fall due at once, and blind the fast ones

**Found by** an independent test of the clients and connectors.

**It showed** with 120 scattered counters. Every 20 s, nothing else was polled for 2.5 s, and two faults raised no alert.

**Cause.** One pass read every block that was due, before it went back to the fast ones.

**Fix.** A pass leaves slower blocks once a faster one is due again. Their samples are dated by the second in which they are read.

**Test.** `TestSlowRegistersAreReadBetweenTheFastOnes` in `edge/ingest/modbus`.
