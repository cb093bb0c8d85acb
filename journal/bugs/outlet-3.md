# outlet-3: a shelf dropped an announced alert's `snapshot_saved`

**Found by** an independent test of the outputs.

**It showed** when a turbine was shelved between an alert's `alert_raised` and its record. A program that waited for `snapshot_saved` waited for ever.

**Cause.** That event asked whether the alert was shelved, where all others ask whether it has been announced. An alert that was raised and saved under a shelf had the same lack: the shelf's end sent only `alert_raised`.

**Fix.** It goes for every announced alert, and with the announcement if there is a record by then.

**Test.** `TestAnAlertThatIsAnnouncedIsAlsoSaidToBeSaved`, which puts the shelf's start and end at each place in the story. The script that found it passes.
