# tools-5: an alert that was raised with no quorum stayed active with no id, if a new ledger lacked its rule's version

**Found by** a later test of the operator's tools.

**It showed** when a rule was renamed between the loss of two disks and the new ledger. Headquarters had the alerts as pending for good.

**Cause.** A ledger can't commit an alert of a version that it lacks, and dropped it each time that headquarters handed it back. Headquarters never heard of that, and waited.

**Fix.** The farm now says that it has declined such an alert. Headquarters has every version, so it gives the alert a snapshot id itself, ends it as it does others that their farm no longer has, and asks the farm for its samples. The farm's own pages don't list it, as they list nothing else of the old ledger. Its steps can't be sealed.

**Not taken.** Committing it under the newest version. Its limit may differ, and the rule may be gone.

**Test.** `TestAPendingAlertThatItsFarmDeclinesGetsASnapshot`, in `internal/hq`.
