# pilot-16: a group's alert names sensors that its place lacks

**Found by** an independent pilot. A silent met mast with 8 sensors read "gearbox oil temp and 168 more".

**Cause.** `subjectOf` listed the rule's kinds on all models.

**Fix.** It lists those of the alert's own turbine, feeder or farm.

**Test.** `TestAGroupsAlertNamesOnlyItsOwnSensors`.

**Cost.** None.
