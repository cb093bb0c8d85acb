# unproven-silence: a false silence was confirmed once a budget had dropped its input

**Found by** the simulation, in one order of seed 552051.

**It showed** on a farm with no hold and no quorum. An edge that heard nothing showed a silence. When the quorum returned, the samples that other edges had heard were gone, and the alert was confirmed.

**Cause.** An alert that can't be disproved is taken as given, and then confirmed. That is right for one that was raised on samples. A silence rests only on what one edge did not hear.

**Fix.** Such a silence ends as `unjudged`. One that is still active is confirmed as before, since its source has not been heard since.

**Test.** `TestASilenceWhoseInputABudgetHasDroppedIsNotConfirmed`.

## What that excuse had hidden

The simulation let any false silence pass that was `unjudged` in a span which coverage listed for a budget. A story with no hold, and all edges parted for two minutes, showed three faults behind it.

| Fault | Fix |
|---|---|
| With no quorum the ledger's time stands still, so no rule seemed to lag. The logs dropped that time's samples, though the outbox had room | They are kept, after all else that the outbox has |
| What a lone edge had heard and dropped had been on one disk, and one log's loss counted as none. That time passed for a silence, which was even confirmed: in 6 runs of 16 | A budget's loss with no copy left is a time that silence doesn't count |
| A silence that a review found as the edges met again was announced before they had said what they had heard | It waits up to 1.5 s for that. If nobody has been told of it, and no review finds it again, it is dropped |

A wrong guess: that logs must remember when dropped entries had arrived. That was built, changed nothing, and was taken out.

`TestAPartingLeavesNoFalseSilenceThoughTheHoldHasNoRoom` wants none to stand, with an outbox or without.

## What is left

The check now lets a false silence pass only if it is `unjudged`, was raised while a fault lasted, and both budgets are zero.

Two worlds give that input. In one, a gateway moves to an edge out of reach, and a sensor of it goes on sending. In the other it moves likewise, and that sensor stops.
The edge that it left must show the silence within 3 s in both. The other edge's samples would part them, but the site has allowed no byte beyond the last 40 s, and all that is left is that it had entries of that kind.
To withdraw the alert would be false in the second world, and to confirm it false in the first. `unjudged` is true in both.

**A reader's verdict.** That holds, and the check can't be stricter. Any budget above zero parts the worlds, and then no false silence passes.
