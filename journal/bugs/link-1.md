# link-1: a slow link stayed full of the farm's own handshakes

**Found by** an independent test between farm and headquarters.

**It showed** at 64 kbit/s: after one outage of 4 s, the farm never connected again.

**Cause.** Each dial sent its hello 11 times in 3 s, to all machines at once, and each could be answered twice. Once the modem's queue was over 3 s, every dial gave up before its answer, and began again.

**Fix.** All of an edge's dials share turns: six hellos at once after a rest, fewer under a low `link_mbps`, and then one a second. Headquarters answers each once. The finish's copies obey the cap. It costs up to 1 s at the end of an outage, and 1 s more for each machine that is dead.

**What failed.** Repeating the test showed three rarer faults. With no cap, the copy of a lost finish waited behind the opening probe until the connection had timed out, so after a slow handshake the probe now waits for the first answer. Another machine's answer took the link for 0.6 s, which looked like the current machine's silence, so the farm now listens 60 ms more before it moves. And a machine that died soon after a dial found the turns spent: an alert took up to 7.1 s in 1,500 seeds. A quick handshake now frees them, and the worst is 1.92 s, where 0.2.0 had 1.88 s.

**Not taken.** A pause that doubles would also empty the queue, but would make a fast link wait after every long outage.

**Limit.** By arithmetic, below about 20 kbit/s, the answers to one hello a second fill the way down.

**Tests.** `TestASlowLinkComesBackAfterEveryOutage`, at 32 to 128 kbit/s with a 250 kB queue, and `TestASlowLinkIsNoReasonToChangeMachines`.
