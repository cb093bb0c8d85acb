# spare-padding: a spare connection sent padding for ever

**Found by** `many-farms --small --farms 12 --seed 7106`, before any release had spares.

**It showed** as two farms that sent twice what their snapshots needed, with 28 kB every round trip.

**Cause.** The pause between an idle sender's probes doubles. It was first set while a probe was promising, which a spare's never is once it has been told the rate. So under 3.5 Mbps it stayed at zero.

**Fix.** It starts at a second.

**Test.** `TestAnIdleSenderThatIsToldALowRateProbesEverLess` in `net/satlink`.
