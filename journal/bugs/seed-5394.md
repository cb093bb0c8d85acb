# seed-5394: an invented alert is confirmed, and then withdrawn, as lost input comes back in pieces

**Found by** the seeds that once failed, in 2 of 10 orders after unrelated changes.

**Cause.** With two edges away, a review invented a provisional alert in a hole. Later reviews took it as given, because of an earlier hole in its warm-up.
One of them read that hole filled, and stopped short of the alert. It took the hole off the alert all the same, which was then confirmed with nothing missing.

**Fix.** A review mends an alert's holes only if it has judged that alert again, or followed the hole to its last effect.

**A wrong guess.** That only alerts from before the review's start were at fault. That mended one order of two. Adding prints changed the order, so the cause is inferred from a run that passed.

**Left.** The provisional alert is still invented: when an end is taken as given in a hole, the last value before the hole can ring again at the next tick.

**Test.** Seed 5394, which then passed in eight orders of eight.
