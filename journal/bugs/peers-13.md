# peers-13: a keep-alive with an odd number ends the subscription

**Found by** an independent test against stand-in controllers.

**It showed** on servers whose keep-alives repeat the last number, or use one up. Most alerts were missed.

**Cause.** Any other number than the one due counted as a missed notification.

**Fix.** A keep-alive that is behind shows no loss. Nor does a number that the keep-alive just before has had, on an unbroken channel, if the server can't publish it again. A channel that breaks during a republish no longer costs the session.

**Test.** `TestAKeepAlivesOddNumberLosesNothing` in `edge/ingest/opcua`.
