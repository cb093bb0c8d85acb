# unseen-pulse: a switch stays at a pulse's value if a takeover's look at the logs times out

**Found by** reading whether `gatherPatience` can decide an answer, for [direct-doubt](direct-doubt.md). It was shown only in virtual time.

**Cause.** A reader that takes over ends a pulse whose start only the last writer saw. It waits 0.3 s for the other edges' logs. If both that had the start were too slow, it vouched without knowing of it, and never looked again.

**Fix.** A takeover whose look may have missed an entry is repeated after 0.5 s, and then half as often each time, down to once a minute. An edge that is out of touch waits for the next view.

**Elsewhere** that wait decides only whether a sample is written twice. Two edges' copies are served once, but for one true reading more at a seam, where a server stamps each client's samples.

**Test.** `TestAPulseEndsThoughTheTakeoverCouldNotSeeIt`.
