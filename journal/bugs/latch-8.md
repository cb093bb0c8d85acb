# latch-8: after the link's outage, separate alerts are in no message

**Found by** an independent test of the fix for [warden-2](warden-2.md). It is older than that.

**How it shows.** 26 alerts, 2 s apart, are raised while the link is down. They reach headquarters together, and one message names 20.

**Cause.** A flood is told by arrivals at headquarters, and not by when each was raised.

**Open.** No fix has been tried.
