# seed-5394: an invented alert is confirmed, and then withdrawn, as lost input comes back in pieces

**Found by** the seeds that once failed, in 2 of 10 orders after unrelated changes.

**Cause.** With two edges away, a review invented a provisional alert in a hole. Later reviews took it as given, because of an earlier hole in its warm-up.
One of them read that hole filled, and stopped short of the alert. It took the hole off the alert all the same, which was then confirmed with nothing missing.

**Fix.** A review mends an alert's holes only if it has judged that alert again, or followed the hole to its last effect.

**A wrong guess.** That only alerts from before the review's start were at fault. That mended one order of two. Adding prints changed the order, so the cause is inferred from a run that passed.

**A second fix.** The alert was still invented: when an end was taken as given in a hole, the last value before the hole rang again at the next tick. In one order of seed 12003 the hole was final, and two such alerts were confirmed with a value that their records disproved.
After such an end a key now raises nothing until the hole ends, or that value is stale.

**Tests.** Both seeds, and `TestAValueFromBeforeALostRecoveryDoesNotRingAgain`.
