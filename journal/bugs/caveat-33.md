# caveat-33: `wipe` needs `--lose-data` even after a clean retirement, so that flag guards nothing

**Found by** an independent test of the manual's stated limits.

**Fix, for edges.** An edge that is retired while it has the ledger's leave writes a receipt, `handed-over`, and `wipe` goes by that. It still refuses unrecorded alerts.

**Tests.** `TestOnlyAnEdgeThatHasHandedOverMayBeWipedFreely` in `internal/testbed/simulation`, and `TestWipingWarnsOfUnsentSnapshots` in `internal/cli/install`.

**Fix, at HQ.** That came later, since a retired machine there can no longer read the archive. The batch that decides a retirement now says whether the others have the data, and the machine is taken out only once it has applied that. One that was down meanwhile has no receipt.

**Test.** `TestOnlyAMachineThatLeftWithItsDataCopiedMayBeWipedFreely` in `internal/hq`.
