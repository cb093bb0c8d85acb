# office-8: a webhook that pages never heard the end of a shelved alert

**Found by** an independent test of the API, access and webhooks.

**It showed** as an `alert_raised` with no `alert_cleared`, when the fault ended under a shelf.

**Cause.** A shelf deleted the incident, and put its alerts back among those that wait. Nothing said that the webhook had heard of them.

**Fix.** The waiting event says so. Once such an alert is acknowledged, ends or is withdrawn, it gets an incident with no first message, which tells the rest.

**Test.** `TestAPagedAlertIsFollowedUnderAShelf` in `hq`.
