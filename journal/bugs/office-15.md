# office-15: the first acknowledgement was lost

**Found by** an independent test of the operator's tools.

**It showed** when one person acknowledged at headquarters with the link down, and another later at the farm. If the first had a note it won, but the farm's feed had no event for that.

**Cause.** `Alert.Shows` took any acknowledgement without a note for a repeat, whatever its time. The feed compared only whether there was one.

**Fix.** An earlier one takes the place of a later one, and the feed compares all of it.

**Cost.** A farm on release 0.4.0 keeps the later one, so that alert shows `waits_for_farm` until the farm is upgraded.

**Test.** `TestTheFirstAcknowledgementCountsThoughItComesSecond`.
