# tally-2: after a blackout, snapshots by hand wait minutes for a record

**Found by** an independent test of the core. Five edges lost power with windows open. Snapshots that were then asked for stayed `collecting` for three to five minutes, though only gaps were left.

**Cause.** Late samples were listed while a gap's pull was under way. Its piece was sent, but was too old to count as the answer. Each later pull found the same gap, which was no news, so nothing ever answered.

**Fix.** A pull that is up to date, and finds only what headquarters has been told, is the answer.

**Test.** `TestAnAlertIsUpdatedByAGapThatWasOutdatedDuringItsPull`.
