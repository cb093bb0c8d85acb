# left-501: a feed's memory beyond a waiting frontier has no bound

**Found by** a reading of [source-cost](../source-cost.md), where one heap reached 3 GB.

**Cause.** A frontier waits at a gap for as long as the farm has yet to read that source. The feed kept all that came beyond the gap meanwhile.

**Fix.** A periodic feed holds samples back for a minute or two (`heldTooLong`). It then leaves a hole, and the backlog is judged as late input.

**Tests.** `TestAFeedThatWaitsHoldsOnlyMinutesOfSamples`.

**Cost.** Such a backlog is judged twice. The bound is in time of the source's rate, and not in bytes. The full-size run was not repeated.
