# socket-5: after its outage, a pager was woken for nothing, or outside its hours

**Found by** an independent test of paging. Alerts were acknowledged or shelved while the pager answered 503, and were triggered when it was back.

**Cause.** Need and hours were looked at only as a message was made.

**Fix.** They are looked at before each attempt (`hook.isNeedless`). A page that needs nobody is dropped, as is a reminder outside the hours. A first message is set aside until they begin, so that other incidents' ends go on.
The end of a dropped page still goes, since an attempt that timed out may have arrived.

**Cost.** A page that was set aside comes up to five minutes after the hours begin.

**Tests.** `TestAfterAnOutageOnlyWhatNeedsSomebodyPages` and `TestAnOutageAcrossTheEndOfTheHoursPutsAPageOff` in `internal/hq`.

**The same kind.** Each reminder of a lost link is a message of its own, so all those of an outage came after it. One that a later one has overtaken is now dropped (`TestRemindersOfALostLinkDoNotPileUpInAnOutage`).
