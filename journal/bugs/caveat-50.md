# caveat-50: If a farm's only edge is put back from a disk image, an alert that is raised again has another snapshot id there than at HQ

**Found by** an independent test of the manual's stated limits.

A farm's only edge is put back from an image. The Go client sends its last two minutes again, and the same alert id is raised again. The farm gives it a new snapshot id, and shows that as `complete`. HQ keeps the old id, and serves nothing under the new one. It happens whether or not the record had been saved.
Cause: `applier.raise` (internal/edge/state/progress.go) makes a new id, and the farm never takes HQ's. Two of three edges put back may do the same.

**Fix.** A snapshot is named after its first alert, whose id follows from what fired and when. So an alert that is raised again opens a snapshot with the same id, also with the link down. Entries of 0.4.0 replay to their random ids.

**Test.** `TestAnAlertThatIsRaisedAgainAfterADiskImageHasItsSnapshotID` in `internal/edge/state`.

**No fix is possible for the rest.** If the alert had joined another's snapshot, and the image has lost that one for good, it opens its own. So it does if its gateway is the first to send again, and the other alert then joins it. Take two pasts, with and without that other alert. Promise 9 gives the alert the other's id in the first, and its own in the second.
After the image, with the link down, the farm has the same disk and the same input in both. Promise 1 lets no id wait for the link, so it is wrong in one. To take HQ's id later would change an id that the farm has shown.
Only an id that follows from the alert alone escapes this. Ids by fixed spans of time were rejected on paper: they split a storm at each boundary, against promise 9. The alert keeps its own id and its record, which HQ has under the first snapshot id.

**Test.** `TestKnownAnAlertThatSharedALostSnapshotGetsAnotherID` is expected to fail, and the test above plays the other past.
