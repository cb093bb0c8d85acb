# warden-10 and look-7: an edit that made a webhook page changed its events, and announced alerts twice

**Found by** independent tests of headquarters' outputs, and of the pages.

**How it showed.** `webhooks edit --repeat 10m` took away `snapshot_saved` and `alert_reviewed` for good, with no word. An `alert_raised` that was waiting arrived twice, with two ids.

**Cause.** The edit dropped the events that a webhook which pages can't have. It then took over all active alerts, as a new webhook does, whatever it had been told.

**Fix.** Such an edit is refused unless it names the events, as adding that webhook is. One that ceases to page goes back to the events that it had.
The edit's own batch makes incidents of what the webhook has been told or has waiting, so those get reminders and ends, and no second announcement. A webhook now notes since when it has had its receiver and filter, and pages for anything older.

**Tests.** `TestAnEditOfPagingTakesNoEventAwayAndLeavesNoneBehind`, `TestAWebhookThatBeginsToPageAnnouncesNothingTwice`.
`TestEveryEventIsToldOnceWhateverIsEditedOrFails` draws edits, outages and failovers, and holds all messages against all events. Before the fix, its webhook was told of 590 alerts where there were 240.

**Cost.** A script that gives a `json` webhook of the default events a wait must add `--event alert_raised`.

**Not chosen.** Setting the other events aside while it pages. A program would miss its verdicts meanwhile, and nobody would have said so.
