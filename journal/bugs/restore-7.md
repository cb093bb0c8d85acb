# restore-7: after a restore, a withdrawn alert stood at HQ

**Found by** an independent test of the operator's tools.

**It showed** with an alert that had ended, and was provisional at the backup. HQ said `provisional` for ever, and the farm `withdrawn`.

**Cause.** A connection compared only active alerts.

**Fix.** Each connection now has HQ list the revisions of the farm's provisional alerts, and the first after a restore those of its last 20,000. The farm sends the ones that it has later. That is about 10 bytes an alert, towards the farm.

**Test.** `TestAFarmIsAskedAboutEndedAlertsThatMayHaveChanged` in `internal/hq`, and `TestHeadquartersHearsWhatTheLedgerHasAndLacks` in `internal/edge/uplink`.
