# change-4: the Go client restates a value after a change that it knows to be lost

**Found by** an independent test of the clients and connectors.

**How it showed.** After `Lose`, or an `Add` that gave `ErrLateSample`, a door that had opened was restated as shut, and records were complete.

**Cause.** The client only skipped a number. A restated row has the old number, so no gap showed until the next change.

**Fix.** It restates nothing from before a lost number. A refused sample that is older than the latest, or repeats it, ends nothing: a gateway that polls a value with the time of its last change would otherwise never have it known.

**Tests.** `TestAValueIsNotRestatedAfterALostChange`, in `client`.
