# field-18: Alertmanager's "resolved" names no turbine or rule

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** The end replaced the annotations with one fixed sentence.

**Fix.** It has the lines of its own alerts, and then that sentence.

**Test.** `TestAlertmanagersEndStillSaysWhatItWas`.
