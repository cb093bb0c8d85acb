# notify-3: a cut-off farm sends two messages with one id

**Found by** a model's [check of the promises](../independent-check.md), in three runs of three in which edges failed while the link was down.

**It showed** as a receiver getting one `id` twice, with other bytes. The manual says that a repeat has the same bytes. Both messages were of the same alerts, so a receiver that drops repeats misses none.

**Cause.** Each edge makes its own text, with a link to its own pages unless `site` is set. The id doesn't depend on that.

**Test.** `TestKnownMessagesWithOneIDHaveTheSameBytes` in `edge/receivers`.
