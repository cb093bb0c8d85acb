# warden-2: after a receiver's outage, alerts past the 21st were named in no message

**Found by** an independent test of headquarters' guards and outputs.

**How it showed.** 26 verdicts or alerts, 2 s apart, waited out a minute's outage. They came as one message of 1, and one of 25 that named 20.

**Cause.** All waiting events of a type were gathered as if they were a flood. A farm's own receivers did the same, and so did alerts that had waited for a webhook's hours.

**Fix.** `notify.Load` decides for all three what shares a message: one flood, or else as much as can all be named. An alert that has waited to page goes by when it reached headquarters, and so does its end.

**Tests.** `TestAlertsThatWaitedOutAnOutageAreAllNamedAndAFloodStaysOneMessage`, `TestAlertsThatWaitedForTheHoursAreAllNamed`, and `TestAlertsThatWaitedOutAnOutageAreAllNamed` for a farm.

**Cost.** After an outage there is a message for every 20 separate alerts, and one for each flood.

**Not chosen.** A message for each event, which would send a day's mails one by one. Nor every id of a flood in its message: a storm's would pass what receivers take.
