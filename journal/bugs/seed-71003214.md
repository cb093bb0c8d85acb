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

## Late alerts in the same seed

**Found by** that seed, in about one order of goroutines in six. After a minute of starved paths, alerts came up to 3.6 s late.

**Cause.** Three rests are each a multiple of the time that some work took, and that work had only been waiting for a starved edge.
The worst was between two rounds of repairs. It lasted 3 s, and every fetch of a channel with strays waited for it. The others follow a review, and a rationed turn.

The first guess was the rationed turn, and bounding it changed nothing. A dump of the goroutines showed the repairs.

**Fix.** A rule that waits for a repair ends that rest, unless it reads a switch whose own backlog is still coming. The rest is also at most 100 ms for each carry.
A task rests by the shorter of its last two reviews, whose steps don't count if an edge came or went meanwhile. A rationed turn ends after 1.25 s, and so does its rest if an edge came or went meanwhile.

**Test.** The seed is in `once_failed.txt`. Its first order failed without the fix.
