# caveat-14: a day's outage of a receiver dropped the message of an active alert

**Found by** an independent reading of the manual's stated limits.

**It showed** in the manual, and then in a test.

**Cause.** Every message was given up after a day.

**Fix.** One stays while it announces an alert that is active and unacknowledged.

**Test.** `TestAnActiveAlertOutlastsADaysOutage` in `hq`.
