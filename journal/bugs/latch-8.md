# latch-8: after the link's outage, separate alerts are in no message

**Found by** an independent test of the fix for [warden-2](warden-2.md). It is older than that.

**How it shows.** 26 alerts, 2 s apart, are raised while the link is down. They reach headquarters together, and one message names 20.

**Cause.** A flood is told by arrivals at headquarters, and not by when each was raised.

**Fix.** Before it makes a message of over 20 alerts, headquarters deals them by their own times, and queues each share as an event (`hook/split.go`). So a gateway's backlog makes no flood either. A pager's incident stays one page, and so does what a person does to many alerts at once.

**Not chosen.** To deal them as they are queued. A storm's alerts come in no order, and would have made many messages.

**Test.** `TestAlertsThatOnlyArriveTogetherAreAllNamed`. The finder's story passes on real processes.
