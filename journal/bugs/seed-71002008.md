# seed-71002008: a shuffled backlog across a step back had holes where nothing was lost

**It showed** in 19 of 31 orders, as 0.5 s of `source_restarted`. The samples were there, 12 s later, on top of others.

**Cause.** Both runs have some stamps, and chains can cross from one run to the other at any of those. A run was then placed if it overlapped others by up to 2 s. So both samples of a stamp could get one offset.
In a new unit test, 139 of 300 such backlogs had a hole. The older test left out the stamps that both runs have.

**Fix.** Where two samples lie on each other, and the other side of the step has a hole for just that stamp, one goes there. Both are `unverified` (`edge/dating/unstack.go`). None of 3,000 has a hole now.

**Wrong guess.** The other side was first taken from the live pieces that came before and after. A backlog's newest pieces seem live by chance, so both can be of the second run.

**Test.** `TestAStepBackInAShuffledBacklogLeavesNoHole`.

**What failed.** A resend could then go into the hole that had just been filled, and so be kept twice (71400394): `TestNoResendGoesIntoAHoleThatHasBeenFilled`.
