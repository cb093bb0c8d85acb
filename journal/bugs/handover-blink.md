# handover-blink: a switch is unknown for a moment, with nothing lost

**Found by** the audit, in one run of seed 9103 on the engine of `dde7fac1`, on four cores that a second cluster shared.

**It showed** in 19 last revisions. Two seconds after four of five edges were cut off, two OPC UA turbines' switches are listed as not known, for 32 and 83 ms. Some edge had taken every notification of that time.

**Cause.** Not diagnosed. [direct-3](direct-3.md) was the same at a plain handover.

**Test.** `go run ./audit -seed 9103 -fail-on needless-partial`. It depends on timing, and may not show on an idle computer.
