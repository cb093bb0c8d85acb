# caveat-33: `wipe` needs `--lose-data` even after a clean retirement, so that flag guards nothing

**Found by** an independent test of the manual's stated limits.

**Fix, for edges.** An edge that is retired while it has the ledger's leave writes a receipt, `handed-over`, and `wipe` goes by that. It still refuses unrecorded alerts.

**Tests.** `TestOnlyAnEdgeThatHasHandedOverMayBeWipedFreely` in `internal/testbed/simulation`, and `TestWipingWarnsOfUnsentSnapshots` in `internal/cli/install`.

**Still open at HQ.** A retired machine there can no longer read the archive, so it doesn't know whether it left with `--lose-data`. `known/cases/caveat/retired_hq_needs_lose_data.py` shows it.
