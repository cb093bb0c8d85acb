# second-ledger: a new ledger forgot what the earlier ones had left unjudged

**Found by** an independent test of the operator's tools: a second `drop-ledger` took the first one's span out of `unjudged`.

**Cause.** HQ handed on only the end of the last ledger, and each report of a rule's coverage replaced the one before.

**Fix.** It hands on all the times of lost disks that it has heard of. A rule's own unjudged spans stay in its coverage at HQ, as that ledger's alerts do.

**Tests.** `TestAThirdLedgerStillListsWhatWentWithTheFirst` in the simulation, and `TestWhatALedgerLeftUnjudgedStaysListedUnderTheNext` in `internal/hq`.
