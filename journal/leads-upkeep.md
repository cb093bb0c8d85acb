# Leads on the operator's tools that needed no fix

| Lead | What came of it |
|---|---|
| An HQ machine with under a tenth of its disk free is ready, but refuses pieces | From reading: it ends the connection after 30 s, and the farm then dials the others first. That is well inside a record's five minutes |
| After a restore, a webhook's id can come again with other bytes | It tells of the same events, with the alerts as they now stand. The manual says that such a message keeps its id |
| After a restore, `alert_cleared` can come with no `alert_raised` | The alert had been acknowledged. The manual says that only unacknowledged ones are announced again |
