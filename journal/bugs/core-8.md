# core-8: an alert says that input did not come, after it has

**Found by** an independent test of the core.

**Cause.** A review stopped one warm-up after the late span, and a hole can bear on a later alert than that.

**Fix.** It runs on to the last alert that names some of the span in `without`.

**Cost.** Under a rule whose episodes outlast their causes, such as `clear manually`, a review may read hours more.

**Test.** `TestAnAlertNoLongerNamesInputThatHasCome`.
