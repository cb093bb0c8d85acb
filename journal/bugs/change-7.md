# change-7: complete revisions showed changes that were never sent

**Found by** an independent check of a record of requests under load.

**It showed** when a door's one change came last in a backlog: 11 complete revisions of 17 had it flapping.

**Cause.** The farm sent what followed the change again, in several pieces. Headquarters wrote a complete revision after each, from new pieces and old ones that restated the value before.

**Fix.** Where a sensor has no numbers, a restated row must have the source time of the row before it. Otherwise the span is an open `not_arrived`, so a record waits for the rest as for any piece. Summaries already had those times, so nothing more is decoded.

A value can also come into doubt late, and a gap never displaced samples. A doubted gap of a higher edition now takes back restated rows, and leaves real ones. A doubt of only some sensors crosses as a note, so that even a short one is listed.

That note at first named no sensors, so a doubt that held no whole second was listed for all of the kind, and stayed when a replay voided it. It now [names them](../naming-silences.md), and ends when its span comes again: `TestAShortDoubtIsListedForItsOwnSensorUntilItsSpanComesAgain`.

**Tests.** `TestEditionsThatDisagreeOnAValueAreNotComplete`, `TestALateDoubtTakesBackWhatWasRestated`, `TestAShortDoubtOfSomeSensorsIsListed`, `TestADoubtOfSomeSensorsBetweenTwoRestatementsIsListed` and `TestALateChangeMixesNoRevision`. The simulation wants every revision to agree with itself.
