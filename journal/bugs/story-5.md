# story-5: a new leader drops a healthy edge for 50 ms

**Found by** a sweep of the stories with interrupted goroutines, in `TestAnyOneEdgeCanFail`.

**It showed** once in about 30 passes. The old leader was cut off, and the new one dropped the third edge in its place. Samples went to the old leader meanwhile, which raised three provisional alerts on them 20 s later. They were withdrawn.

**Cause.** A leader drops nobody while a peer is fading. It read the statuses, in which the old leader was still in reach, and asked about fading afterwards, when that edge had just been given up.

**Fix.** It asks before it reads the statuses too.

**Test.** The same story, in the one order that showed it: it failed before the fix, and passed with it. No order shows it at will on later code, since each change of the code reshuffles them.
