# copies-7: `wipe` deleted a hand-made HQ's archive with no `--lose-data`

**Found by** an independent test of the operator's tools.

**It showed** on a machine whose settings were written by hand: `wipe --yes` deleted the only archive.

**Cause.** `wipe` knew an HQ machine by the authority's key, which only `init` and `join` write.

**Fix.** It looks for the `archive` folder that it would delete. No cost.

**Test.** `TestWipingWarnsOfAnArchiveWithNoAuthorityBesideIt`, in `internal/cli/install`.
