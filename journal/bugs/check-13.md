# check-13: a refusal outranked a good change with the same time

**Found by** an independent check of the fix for [change-3](change-3.md), which caused it.

**It showed** when a door was sent as text, and then again as a number with the same time. It read unknown until its next change, and the alerts that it gates were missed.

**Cause.** A refusal's notice is dated 1 ns after the refused change, so it was about any change of that time, whichever came first.

**Fix.** Of the two, the one that came later counts. Within a write, the notice is dated before a sample of its time that follows it. Between writes, their arrivals decide.

**Test.** `TestOfAChangeAndARefusalWithOneTimeTheLaterCounts`.
