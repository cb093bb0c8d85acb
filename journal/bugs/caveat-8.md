# caveat-8: A dead gateway with no heartbeat or will leaves its switches unmarked

**Found by** an independent test of the manual's stated limits.

Its MQTT connection had ended 45 s before the alert. The record has no `unsure`, and the door's critical rule says "watching 1 of 1". Only a `silent` rule's coverage doubts it.
Cause: `run.unsureNow` (internal/edge/flow/unsure.go) is the only user of `NoSignOfLife`.

**Open.** No fix has been tried.
