# hist-1: a backlog from before an import is acknowledged, and never judged or saved

**Found by** an independent check of clients' records, and again by a test of the operator's tools (tools-1).

**It showed** as a missed alert, with nothing declared unjudged, and a record that blamed the source for 170 acknowledged samples. An import had moved the sensor to another component while its gateway was cut off.

**Cause.** The field protocols looked each name up in the newest catalogue. The backlog was logged under the new id, which the tasks and cuts of its time don't read.
A backlog for a turbine or sensor that had gone was refused.

**Fix.** The ledger's rules already say which catalogue was in force until when, so no format changes. A name is looked up by its sample's time (`edge/ingest/field/former.go`).
Where one id has replaced another and the unit is the same, the sample goes under both: a new task looks back before the import, and an old alert's window reaches 30 s past it.
A report-on-change kind that has gone gets its gateway's signs of life only up to the import.

**A wrong first try** went by the sample's time also where a name had gone to another sensor that the turbine already had. An independent test of it (again-4) found that a polled switch,
which has the time of its last change, then kept going to the wrong sensor after its tags were mended. Such a value now goes to the sensor that has the name, and so does a backlog's, which looks the same.

**Cost.** Those samples take twice the room. For 31 s after an import, and for a backlog from before it, a name takes a look-up in each catalogue.

**A wrong clock** put samples on the wrong side of the import, since a taker can only guess their times: the old unit had 100 of 300. On real processes, two backlogs from a clock 20 s fast each missed their alert.
A correction now dates all of a sensor's ids as one, and files each sample again by its new time (`edge/series/lineage.go`). Dating each id alone would not do: nothing under the old one shows the error.
Both alerts then came. `TestAWrongClocksBacklogAcrossAnImportGetsTheIDsOfItsTrueTimes` and `TestAFastClocksChangeFromBeforeAnImportGetsTheOldIDToo` failed without it.

**Ids were first joined by their kind's name,** since the log has no names. That failed where one import also renamed, split or renumbered a kind, or changed `on change`.
Each sensor is now followed by itself, by its tag or else by any name and number that both catalogues have. Kinds that have shared a sensor move together, since a void is for a whole kind.
All five imports of `TestAMovedSampleFollowsItsSensorThroughAnyImport` failed before.

**Tests.** `TestABacklogAcrossAnImportIsKeptUnderTheIDsOfItsTimes`, `TestWhatAnImportTookOutIsKeptUntilThenAndRefusedAfterwards`, `TestASwitchThatIsGoneHoldsThroughItsGatewaysBacklog`, `TestAPolledSwitchGoesToTheSensorThatHasItsNameNow`
and `TestAFormerCatalogIsListedForAsLongAsItsTimesAreJudged`. Both scripts that found it pass, for a new component, a new unit, a smaller count and a turbine that was taken out.
