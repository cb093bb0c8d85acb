# wire-11: no other edge tried a receiver that the first could not reach

**Found by** an independent test of the clients and connectors.

**It showed** on a cut-off farm, with one edge's path to the receiver broken.

**Cause.** That of [office-1](office-1.md).

**Fix.** The same.

**Test.** `TestAnEdgeThatAnswersButCannotTellLosesItsTurn` in `edge/receivers`.
