# quality-order: a failure and its return change places in a backlog that is out of order

**Found by** [an independent test](../independent-0.6.0-gateways.md).

**How it shows.** Two reports keep their value's time, were given out within 3 s of each other, and come in separate messages, the later first. They count in the order of their arrival.
The sensor then stays failed, or stays good, until its next report, and the record doesn't say so. With a fast clock and only heartbeats, that was also seen for reports 6 s apart.

**Open.** A date from signs of life can be 3 s out, so `inOrderSent` trusts the arrival within that. A message's own time is exact, but the log doesn't say which kind a report has.

**Test.** `TestKnownAShortFailureInABacklogThatComesNewestFirstKeepsItsOrder` is expected to fail.
