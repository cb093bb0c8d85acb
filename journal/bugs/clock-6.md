# clock-6: beginning a farm's ledger again dropped admins' offsets

**Found by** an independent test of the operator's tools.

**It showed** when a turbine whose clock was an hour behind overheated, and raised nothing.

**Cause.** Offsets were only in the ledger.

**Fix.** HQ keeps each turbine's last one, and hands them back with each connection. Samples that come before the new ledger's first connection have no offset, but no rule runs until then either. The clears that waited for ever are [K39](K39.md).

**Tests.** `TestOffsetsOutliveTheFarmsLedger` in `internal/cli/install`, and `TestAFarmGetsItsOffsetsBack` in `internal/hq`.
The script that found it now stops at the refusal of `join --replace` without `--lose-data`. `TestAFarmAlertsByItsOffsetsOnceItsLedgerIsBegunAgain` takes its place, with the same three edges, alerts and clear.
