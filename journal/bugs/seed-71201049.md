# seed-71201049: a lone switch's alert is missed after its clock steps back an hour

**Found by** the [narrowed checks](loose-checks.md).

**It shows** thus. A gateway on MQTT sends only changes. At 26 s its clock steps back an hour, and at 78.8 s its switch is beyond a rule's limit for 1.7 s.
Those changes keep their stamps, which are from before the rule. No alert is raised, and the check finds no `predated` span for them, as [time-4](time-4.md) would have it.

**Cause.** Not diagnosed.

**State.** Open.

**Test.** Seed 71201049, an expected failure.
