# socket-11: a switch with a new id counted time twice in its trend row

**Found by** an independent test of the connectors and pages.

**How it showed.** A row had 446 s for 396. For its periodic sensors, see [lever-5](lever-5.md).

**Cause.** A new id reads its past from the old one, and the old one is kept for 31 s more. Each summed all that it could read.

**Fix.** A held value counts only in the time in which the turbine had its id.

**Test.** `TestAHeldValueCountsUnderTheIDOfItsTime` in `internal/edge/trending`.
