# seed-71003214: after a minute of starved paths, alerts come up to 3.6 s late

**Found by** that seed, in about one order of goroutines in six.

**Cause.** Three rests are each a multiple of the time that some work took, and that work had only been waiting for a starved edge.
The worst was between two rounds of repairs. It lasted 3 s, and every fetch of a channel with strays waited for it. The others follow a review, and a rationed turn.

The first guess was the rationed turn, and bounding it changed nothing. A dump of the goroutines showed the repairs.

**Fix.** A rule that waits for a repair ends that rest, unless it reads a switch whose own backlog is still coming. The rest is also at most 100 ms for each carry.
A review's step doesn't count if an edge came or went during it, and a rationed turn ends with its rest after 1.25 s.

**Test.** The seed is in `once_failed.txt`. Its first order failed without the fix.
