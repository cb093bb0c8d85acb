# K39: an alert that its farm had forgotten stayed active at HQ

**Found by** the authors, as a known limit of restores.

**It showed** after a restore, or a farm's new ledger. A clear by hand then waited for the farm for ever.

**Cause.** A farm said nothing of an alert that it lacked.

**Fix.** It says so, once a command of its own has shown that its ledger is current. HQ then ends the alert, as cleared because "its farm no longer has it", and keeps people's actions on it. A provisional one stays provisional, with that reason: nobody can judge it any more.

**Test.** `TestAnAlertThatItsFarmHasForgottenEnds` in `internal/hq`, and `TestHeadquartersHearsWhatTheLedgerHasAndLacks` in `internal/edge/uplink`.
