# seed-23500045: a record lists no gap where samples with no times were lost

**Found by** a sweep of new seeds.

**It showed** thus. An edge died before it answered. Its gateway sent that sample again 153 ms later, and dropped the next two. At 10 Hz, the record had steps of 153 and 147 ms, and no gap.

**Cause.** Headquarters takes a step of up to 1.75 spacings for jitter if the farm has noted no silence in it. But a farm notes none under 2 s among samples that it dates by their arrival.
Later answers made this likelier, since more messages are unanswered at any moment.

**Fix.** Among such samples, the steps on either side must make up for the long one.

**Left.** Headquarters knows only the shortest step of a stretch, so other jitter nearby can still excuse one. A gateway with that much jitter and no loss can give the same arrivals, and the stream is `checked_by_timing`, as in [K20](K20.md).

**Test.** `TestALongStepBetweenArrivalsIsJitterOnlyBesideShortOnes`.
