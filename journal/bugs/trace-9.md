# trace-9: a person's clear showed as a recovery once late input moved the alert

**Found by** an independent check of clients' requests against the promises.

**It showed** when a backlog moved a cleared alert to its fault's true start. The alert in its place had no `cleared_by`, though the oil was still hot.

**Cause.** A task ends such an alert at the time of the clear, and a finding says only when it ended.

**Fix.** The ledger keeps people's clears by their time. An alert of the same rule and key that ends just then names that person. Notes stay with the alert on which they were written.

**Test.** `TestAnAlertInThePlaceOfAClearedOneNamesThePerson`.
