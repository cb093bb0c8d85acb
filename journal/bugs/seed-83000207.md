# seed-83000207: one gateway's doubt makes another's silence `not_dated`

**Found by** a sweep of the simulation.

**Cause.** The kinds that no rule reads share one doubt, which named only their turbine. One gateway sent its samples out of order and was cut off. Another had been cut off before, and its gap got the first one's reason.

**Fix.** That doubt names the kinds of its entries, and counts only for their lanes.

**State.** Mended.

**Test.** `TestOnlyItsOwnGatewaysDoubtTakesBackASilence`.
