# audit-9104: a gated alert is late, or missed, just after a new connection

**Found by** the audit, in seed 9104.

**How it showed.** After a blackout, an OPC UA turbine's gated alert had the time and value of a sample 0.3 s into its episode. In a later run it was missed. The record had the gate known and open throughout.

**Cause.** A value that is known again is restated at once, unless it changes within a second: a gateway that is just back may not have read its switches yet. Here the connection had reported the gate open, and it shut 0.7 s later.
So rules had it open only from the next whole second, if one came in time. Busy cores had no part in it.

**Fix.** A change that comes after its connection's birth is no reason to leave the value out (`series/onchange.go`). That holds for Sparkplug too.

**A wrong guess** was that the connection had vouched late. The log showed that it had not, though that was another bug: [audit-9103](audit-9103.md).

**Test.** `TestAValueThatANewConnectionReportsIsRestatedThoughItSoonChanges`.
