# K31: after a clock steps back, an earlier change stays in force, and a hold can be broken

**Found by** reading the design against promise 8.

**Cause.** The two runs of a right or slow clock are merged by time.

**No fix is possible.** "On" comes stamped 10:00:05, and a second later "off" stamped 10:00:00. If the clock stepped back, the switch is off. If the second message was held up, it is on, and promise 10 says that order doesn't matter.
Periodic samples don't decide it: those that come with the change are also what a second, delayed gateway would send. To move either run we would need an offset, and a clock that is behind gives no evidence for one. An admin's offset mends what follows.

A fast clock does give evidence, and its runs are put in their true order ([check-16](check-16.md)).

**Test.** `TestKnownAChangeAfterAStepBackHolds`, an expected failure.
