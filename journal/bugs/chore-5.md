# chore-5: A restored HQ deletes snapshots by the backup's retention and holds, a minute after its start

**Found by** an independent test of the operator's tools.

- **Steps:** With retention at 2 days, save a snapshot and back up. Turn retention off, or put the snapshot on hold. Three days later, restore. Only the programs' own clocks are shifted, by the cases' `clocks.py`.
- **Expected:** Nothing is deleted before an admin has confirmed, or been warned.
- **Got:** 404, while accounts are still unconfirmed. `fleet` says nothing of it. The manual says that holds are lost, but not that retention goes back.
- **Cause:** `tidy` (internal/hq/retention.go) sweeps a minute after a start, whatever `restoredLately` says.

**Fix.** A restore, or the proof of a disk image, turns retention off, and a `trends keep` that had been set. Health says so until an admin sets each again.
To wait only for `users confirm` was rejected: that is run at once, so that people can sign in, and lost holds take longer to put back.

**Test.** `TestGoingBackDeletesNothingByAnOldRetention` in `internal/hq`.

**Cost.** One more command after a restore. A disk image after which only holds had changed still looks like a restart.
