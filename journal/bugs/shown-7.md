# shown-7: an alert that cleared under a shelf is announced when the quorum returns

**Found by** an independent test of the pages, the feed and webhooks.

**Cause.** The committed alert replaced the pending one, and only headquarters knows `Shelved`. That was worked out again only for an alert that had been active.

**Fix.** A row that was cleared, and still is, keeps what it had, whatever writes it.

**Test.** `TestAnAlertThatClearsUnderAShelfStaysShelved`. The script that found it passes.
