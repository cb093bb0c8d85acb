# spare-period: a backlog near a change of session stayed `unverified` in some reads

**Found by** a property test that compares [flat columns](../flat-reads.md) with the long way.

**Cause.** Where two edges have read a turbine, a sensor's times are proved on a copy that has no spare samples. That copy lacked the sensor's period, so nothing in it could be proved. A read that reached the change of session gave the caveat, and one that didn't gave none.

**Fix.** The copy keeps the period.

**Test.** `TestABacklogIsProvedThoughAnotherEdgeReadItsTurbineJustBefore`.
