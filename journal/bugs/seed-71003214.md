# seed-71003214: on a starved farm, the silence of a dead gateway is `not_dated`

**Found by** a sweep of the simulation.

**It showed** as 1.7 s that records give as `not_dated`. A Sparkplug gateway with a right clock timed out and moved to another edge every 3 s, and then died.

**Cause.** On each connection it sent a birth, and then its unanswered message of 30 s before. A watch keeps only the newest samples, so it took that resend for times that had gone back.

| Option | Why |
|---|---|
| Let a watch know the resends of what is in doubt | Not enough. In this seed, one watch had never seen the first copy |
| Take nothing that comes with a birth as going back | One flush can hold both sides of a true step |
| Ask the logs, before a silence is taken back | Chosen. It costs reads only for a gap that would be `not_dated` |

**Fix.** A silence stays one if each old sample that came in the wait had reached the farm before. All the lane's kinds must agree, since a steady value passes for a resend.
A resend of over a minute of samples is not read, and counts as going back.

**Test.** `TestAResendLeavesASilenceAsItIs`.
