# feeder-try: a try on verdicts couldn't tell for a feeder's alert

**Found by** an independent test of the clients, connectors and pages.

**Cause.** It wanted the input of every feeder, which the snapshot lacks. With that, another feeder's alert would have counted as this one.

**Fix.** Unless the text uses the whole farm, it goes by the alert's own feeder.

**Test.** `TestAFeedersAlertIsTriedOnItsOwnFeeder`.
