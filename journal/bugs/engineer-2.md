# engineer-2: a case lost a turbine or sensor that an import had retired

An independent test of a reliability engineer's work with 0.6.0 found it.

**Cause.** The export skipped what the present catalogue lacks. A sensor that had got a new id lost its trends too.

**Fix.** Trends and events are read by each alert's catalogue. `Catalog.Foreseeing` adds the later kinds, so that a sensor is followed into a new id.

**Test.** `TestAnImportChangesNothingThatACaseSaysOfThePast` and `TestACaseFollowsItsSensorsIntoANewID`.

`trends export` and `events` still know only the present turbines.
