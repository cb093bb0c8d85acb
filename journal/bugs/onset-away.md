# onset-away: a slow fault's onset and worst value were wrong for good if two edges were away

**Found by** an independent test of the core, on real processes.

**It showed** with five edges, `for 50s`, and two edges killed 5 s after the alerts. 2 of 20 alerts had no onset, no linked snapshot of it, a worst value of 100 for 150, and no `unread`. No disk was lost.

**Cause.** The search for an onset ran before the draft had its list of what to read, and holes are clipped to that list. So nothing had the onset read again.

**Fix.** That list is the onset's input while that is read. Until there is an onset, the time in which it may lie is `unread`, before the curve's span.

**A wrong guess.** A hole over only the start of a `for` seemed able to move a known onset later. A test of that passed without a fix: the hold is then not met at all.

**Tests.** `TestAnOnsetThatIsOutOfReachIsSaidAndReadLater` and `TestAnOnsetThatWasLostStaysUnread`. The finder's story passes.
