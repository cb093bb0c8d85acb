# unproven-silence: a false silence was confirmed once a budget had dropped its input

**Found by** the simulation, in one order of seed 552051.

**It showed** on a farm with no hold and no quorum. An edge that heard nothing showed a silence. When the quorum returned, the samples that other edges had heard were gone, and the alert was confirmed.

**Cause.** An alert that can't be disproved is taken as given, and then confirmed. That is right for one that was raised on samples. A silence rests only on what one edge did not hear.

**Fix.** Such a silence ends as `unjudged`. One that is still active is confirmed as before, since its source has not been heard since.

**Test.** `TestASilenceWhoseInputABudgetHasDroppedIsNotConfirmed`. The simulation allows a false silence only with that standing, and only in a span that the rule's coverage lists for a budget.
