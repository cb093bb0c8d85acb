# plug-26: a step back that only heartbeats show is forgotten when the edge restarts

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway with no periodic samples stepped back an hour, and then moved to another edge. Its next change kept its old stamp, so the old value stood and the alert was missed. A delay of over 2 s in the heartbeats did the same.

**Cause.** Only the edge that heard the heartbeats go back knew of the step, in memory. The ledger got a clock only with the next change.

**Fix.** A step that has held for 3 s is a note in the ledger (`field/stepped.go`). Heartbeats with that lag then count as stepped at once, on any edge. The note is cleared when a lesser lag holds.

**Still so.** If no edge hears both sides of the step, and 3 s after it, nothing tells it from a delay. Changes are then `order_unknown`.

**Tests.** `TestAStepBackThatOnlyHeartbeatsShowOutlastsAMoveOrADelay`, `TestAStepBackIsForgottenOnceTheClockIsPutRight`.

**Cost.** A look at the notes for each write with heartbeats and no periodic samples, and one note for each source that steps.
