# shown-8: a webhook gets an alert's `snapshot_saved` before its `alert_raised`

**Found by** an independent test of the pages, the feed and webhooks.

**It showed** after a receiver's outage.

**Cause.** When waiting events were gathered, a saved one could overtake its alert's others, and be overtaken by them.

**Fix.** No event overtakes one of its own alert. A backlog may take more messages.

**Test.** `TestAfterAnOutageAWebhookHearsEachAlertsEventsInOrder`. The script that found it passes.
