# last-2: a carry loops for ever, and rules stop

**Found by** an independent check of the promises under load, in the audit's seed 7704.

**It showed** after a blackout with Sparkplug switches. Five minutes later four of five edges were still behind, and rules had stopped on about half of the turbines.

**Cause.** A carry that had logged a doubt began again, to take that in. A doubt is dated by its edge's last sign of life, which can be beyond a frontier that is behind, and so beyond what the carry reads. It logged the doubt again without end, and every late span of that edge waited for it.

**Fix.** A carry reads again only once. Births are judged by a read that has no end, so a doubt that is logged is always seen.

**Test.** `TestADoubtBeyondTheFrontierIsLoggedOnce`, which hung without the fix.
