# page-7: "true on N turbines right now" ignores a rule's window

**Found by** an independent trial of the pages. A `rolling max` of a vibration was said to be true on 0 of 6 turbines, all of which had active alerts.

**Cause.** The count tests the latest readings, as if they had held steady.

**Fix.** There is no count for a rolling step other than a mean, or for a signal that swings. For a mean, the note says that it goes by the latest readings.

**Test.** `TestOneReadingSaysNothingOfAWindowsExtremes`.
