# alert-1: an alert that is active again stays cleared for every listener

**Found by** an independent test of what leaves the system, and by an independent check of clients' records.

**How it showed.** Late input took back a critical alert's end. The list had it active, and the last word on every feed and webhook was "cleared".
Its real clear then had the message id of the first, so a receiver that drops repeats dropped it.

**Cause.** Events were a list of one-way changes, and a message's id came from its type and alerts alone.

**Fix.** The feed sends `updated` when an end moves or goes. A webhook is told the story again from `alert_raised`, which existing receivers already act on,
also when a withdrawal is taken back. An id includes the alerts' revisions, but for a first raise, whose id must outlast a restore.
No event overtakes an earlier one of its alert: raised, cleared, raised used to be gathered into raised, cleared. `alerts watch` had the same fault in folding its lines.

**Cost.** A receiver can hear of one alert twice, and hears of each complete revision.

**Tests.** `TestAReceiversLastWordIsTheLists` turns alerts at random. `TestTheFeedTellsWhenAnEndIsTakenBackOrMoved`. Every run of the simulation compares the last event on headquarters' feeds with the list.
