# seed-71201049: a lone switch's alert is missed after its clock steps back an hour

**Found by** the [narrowed checks](loose-checks.md).

**It shows** thus. A gateway on MQTT sends only changes. At 26 s its clock steps back an hour, and at 78.8 s its switch is beyond a rule's limit for 1.7 s.
Those changes keep their stamps, which are from before the rule. No alert is raised, and the check finds no `predated` span for them, as [time-4](time-4.md) would have it.

**Cause.** The value from before the step has the latest stamp, so the pulse seemed to last until that. The span had only its last second.

**Fix.** A change that comes after one with a later stamp counts from its own. A delay gives the same input, so no alert is raised.

**Test.** `TestARuleSaysThatItHasNotJudgedAPulseAfterAStepBack`.
