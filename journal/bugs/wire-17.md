# wire-17: a farm's receiver was not tried each minute

**Found by** an independent test of the clients and connectors.

**How it showed.** One answer with `Retry-After: 3600`, or one mail connection that never greeted, held a cut-off farm's alert back.

**Cause.** A farm took headquarters' limits of an hour's pause and five minutes for a greeting.

**Fix.** A farm's pause is at most 45 s. While a mail server has not greeted, another connection is tried every 50 s, and the first that greets gets the message.

**Test.** `TestAReceiverIsTriedEachMinuteWhateverItAsks` and `TestAMailGoesOnAnotherConnectionIfOneNeverGreets`.

**Not chosen.** Giving a greeting up after a minute. A server that always takes longer would get no mail.
