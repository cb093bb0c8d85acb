# ci-ready: a new edge said that it was ready before it had a vote

Found by repeated runs of `TestNoEdgeIsReplacedWhileItsFarmCannotBeAsked` under load, which hung in about one of 100.

**It showed** at a farm of two. Both edges said that they were ready, the founder was lost, and its replacement was never admitted. No log of a failed run had the second edge's promotion.

**Cause.** A joining edge copies the ledger, and is given a vote up to half a second after that. It was ready as soon as the farm's view had it as live. If the only voter was lost in between, no quorum could ever form.

**Fix.** An edge is ready only once it has applied its own promotion. It costs a new edge that half second. A headquarters machine had the same fault, and has the same fix.

**Test.** `TestAnEdgeThatSaysItIsReadyOutlivesTheFounder` failed 1 of 8 runs without the fix, and none of 200 with it. `TestANewMachineIsReadyOnlyOnceItHasAVote` is headquarters'.
