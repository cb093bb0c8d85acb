# wire-19: one start in 4,096 of the Go client takes an incarnation that is the farm's

**Found by** an independent test of the clients and connectors.

**How it showed.** Its times showed as `not_recorded`.

**Cause.** The default was drawn from all 32 bits.

**Fix.** It is drawn from 31, and `Publish` refuses one of the farm's.

**Test.** `TestAnIncarnationOfTheFarmsIsRefused`.

**Cost.** None.
