# lever-7: an HQ of three whose certificates had all expired never started again

**Found by** an independent test of the operator's tools, with shifted clocks. The fix of [caveat-16](caveat-16.md) caused it, and no release has it.

**Cause.** A renewal first read the record of earlier keys, which takes a quorum, which takes certificates. Only a failed write was excused.

**Fix.** For an HQ machine, a failed read is too. Such a machine's disk has the authority's key anyway.

**Test.** `TestHeadquartersRenewsItsOwnCertificateWithNoQuorum` in `internal/cli/install`.
