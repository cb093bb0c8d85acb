# office-12: a webhook's secret path reached the log, and a farm's viewers

**Found by** an independent test of the API, access and webhooks.

**It showed** with a receiver that answered 404 and quoted the path.

**Cause.** The first 100 bytes of an answer were part of the error, which is logged, and is in an edge's health.

**Fix.** An error's text has only the status, or a mail server's code. `notify.ForAdmins` adds the words, for `webhooks list` and `webhooks test`. The same goes for an answer that is not HTTP, which Go's transport quotes.

**Test.** `TestOnlyAdminsGetWhatAReceiverSays` in `web/notify`.

**Not chosen.** Blanking the secret in the words fails when the receiver escapes it, or when it is cut short.

**Cost.** Nothing shows the words of a farm's own receiver.
