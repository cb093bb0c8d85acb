# notify-3: a cut-off farm sends two messages with one id

**Found by** a model's [check of the promises](../independent-check.md), in three runs of three in which edges failed while the link was down.

**It showed** as a receiver getting one `id` twice, with other bytes. The manual says that a repeat has the same bytes. Both messages were of the same alerts, so a receiver that drops repeats misses none.

**Cause.** Each edge makes its own text, with a link to its own pages unless `site` is set. The id doesn't depend on that.

**Fix.** The id is a digest of the whole message. Leaving the link out would not have been enough, since an alert's state and standing differ between edges too.

**Test.** `TestMessagesWithOneIDHaveTheSameBytes` in `edge/receivers`.

**Cost.** Two edges' messages of the same alerts have one id only if they are the same in all else. A receiver can go by the alerts' ids.
