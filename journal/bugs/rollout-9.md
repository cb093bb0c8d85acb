# rollout-9: after a restore, a snapshot by hand with a gap in every sensor waited five minutes

An independent test of the operator's tools found it. The record then said `not_checked` until the gap closed.

**Cause.** Only its cut's settling ended the check that a restore begins, and a cut was settled only if that left fewer groups.

**Fix.** The uplink also settles a shipped cut for which such a check waits. Having the ledger mark the snapshot as outdated, as it does an alert, would have changed a command's meaning.

**Test.** `TestByHandWithAGapInEverySensorIsBackSoonAfterARestore`. Its first form, with batch gateways and all of a turbine's sensors, did not show the bug.

**Cost.** One more ledger command for each such snapshot.
