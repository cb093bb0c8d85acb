# shown-5: headquarters gives an all-clear while a farm's alerts are still crossing

**Found by** an independent test of the pages, the feed and webhooks.

**It showed** for 20 s after an outage, with 3,200 alerts waiting on a link of 20 kbit/s, and an active critical one among them.

**Cause.** A farm counted as watching from the moment that it connected, by its health from before the outage.

**Fix.** After an outage a farm is behind until its status says that it owes no alert. It owes one that headquarters has not acknowledged, and that was raised before the connection or over 5 s ago.
A status goes behind alerts, so 12 s without one counts too. Meanwhile `alerting` is `unknown`, with a problem that says why. A farm of an earlier release never says that it owes any.

**Cost.** After each outage a farm is `unknown` for a moment longer. For an active alert in the backlog, see [left-614](left-614.md).

**Tests.** `TestAFarmIsBehindUntilItSaysThatItOwesNoAlert`, `TestTheStatusSaysWhileAnAlertIsOwed` and `TestAFarmWhoseAlertsAreStillCrossingGetsNoAllClear`. The script that found it passes.
