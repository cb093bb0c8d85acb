# caveat-50: If a farm's only edge is put back from a disk image, an alert that is raised again has another snapshot id there than at HQ

**Found by** an independent test of the manual's stated limits.

A farm's only edge is put back from an image. The Go client sends its last two minutes again, and the same alert id is raised again. The farm gives it a new snapshot id, and shows that as `complete`. HQ keeps the old id, and serves nothing under the new one. It happens whether or not the record had been saved.
Cause: `applier.raise` (internal/edge/state/progress.go) makes a new id, and the farm never takes HQ's. Two of three edges put back may do the same.

**Open.** No fix has been tried.
