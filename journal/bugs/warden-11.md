# warden-11: a pager that was narrowed to one farm went on paging for another

**Found by** an independent test of headquarters' guards and outputs.

**How it showed.** After an edit to `--farm 1`, a new key got a trigger for farm 2, and a `json` webhook its reminders.

**Cause.** The filter was asked only as an event was queued.

**Fix.** It is asked again when a wait ends, for a reminder, and for a new key. The ends of what it was told still go.

**Test.** `TestANarrowedWebhookIsToldOnlyHowTheRestEnds`.
