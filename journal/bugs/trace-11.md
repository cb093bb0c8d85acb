# trace-11: a farm and headquarters disagreed for good on which alerts were shelved

**Found by** an independent check of clients' requests against the promises.

**It showed** when a turbine was shelved at one end of a broken link, and its alert cleared at the other.

**Cause.** A farm goes by the shelves that were in force at the alert's end. Headquarters fixed the flag at the first end that it saw, by the shelves that it then had.

**Fix.** Headquarters works it out again when an end moves, and when a farm's shelf comes or changes.

**Cost.** Each change of a farm's shelf has that farm's alerts read in the background, from 30 days before its start. An alert that had been active for longer keeps its flag.

**Test.** `TestAShelfThatComesLateCoversAnAlertThatClearedUnderIt`.
