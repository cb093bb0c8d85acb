# caveat-7: an admin's offset mended no sample that was kept

**Found by** an independent test of the manual's stated limits.

**How it showed.** A historian that is steadily over 10 minutes late has its times moved. `--set 0` then mended only what came later.

**Fix.** An offset reaches back to the clock's last step, if the source stays as late. See [an admin's offset](../admins-offset.md). An earlier attempt was undone for [pry-8](pry-8.md) and [pry-11](pry-11.md).

**Tests.** `mend_test.go` in `internal/edge/source`, `offset_test.go` in the simulation, and seeds from 73,000,000 on. The script that showed it passes on real processes.
