# link-1: a slow link stayed full of the farm's own handshakes

**Found by** an independent test between farm and headquarters.

**It showed** at 64 kbit/s: after one outage of 4 s, the farm never connected again.

**Cause.** Each dial sent its hello 11 times in 3 s, to all machines at once, and each could be answered twice. Once the modem's queue was over 3 s, every dial gave up before its answer, and began again.

**Fix.** All of an edge's dials share turns: six hellos at once after a rest, fewer under a low `link_mbps`, and then one a second. Headquarters answers each once. The finish's copies obey the cap. It costs up to 1 s at the end of an outage, and 1 s more for each machine that is dead.

**Not taken.** A pause that doubles would also empty the queue, but would make a fast link wait after every long outage.

**Limit.** By arithmetic, below about 20 kbit/s, the answers to one hello a second fill the way down.

**Test.** `TestASlowLinkComesBackAfterEveryOutage`, at 32 to 128 kbit/s with a 250 kB queue.
