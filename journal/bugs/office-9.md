# office-9: one refused alert blocked all later ones to a farm's own receiver

**Found by** an independent test of the API, access and webhooks.

**It showed** with a receiver that answered 400 to any message that listed turbine 1. It never heard of turbine 2.

**Cause.** Each try was one message of all the alerts that were untold.

**Fix.** A refused message's alerts are set aside in two halves, which are tried in turn after any new ones. At most 16 messages go in 5 s.

**Test.** `TestARefusedAlertHoldsBackNoOther` in `edge/receivers`.
