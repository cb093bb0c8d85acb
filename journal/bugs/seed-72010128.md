# seed-72010128: a flush under a gateway's new name was listed as ambiguous

**Found by** a sweep of the simulation.

**Cause.** With no signs of life, a late change may be a slow clock's. A gateway that had new credentials sent one in its first flush, a moment before the notice that its new name has such signs.

**Fix.** That is decided when the span is reported (`edge/series/delay.go`).

**The check** of these seeds had no case for `gateway_changed`, so each true mark of that kind failed.

**Test.** `TestALateChangeUnderANewNameIsNotAmbiguous`.
