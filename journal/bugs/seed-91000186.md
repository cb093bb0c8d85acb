# seed-91000186: a birth's sample counted twice after a step back

**Found by** a sweep of new seeds, as was 91000331.

**It showed** when a Sparkplug node's clock had stepped back 10 s in an outage. A birth stated its newest sample, whose stamp lay just beyond the first run's end, and a backlog brought that sample again.

**Cause.** The backlog had new values for old stamps, so its copy passed for new, and was rightly moved. The birth stayed with the first run. Dating knew a birth only as a lone sample that comes under 2 s ahead of its copy.

**Fix.** Dating is told which samples are births. One that is not on time goes with an equal sample, if that one's offset makes it so (`dating/birth.go`).

**Not chosen.** The same for any lone sample. A steady sensor's delayed one would then leave its own run.

**Test.** `TestABirthIsOfTheRunThatHasItsSample`.

**The reverse** showed later in 91000331, in two of five orders. The birth was on time and moved, and the backlog's copy stayed behind, unverified, just beyond the first run's end. An unverified sample that comes after an equal birth now goes with it, unless the birth has its own already: `TestASampleIsOfTheRunOfItsBirth`.
A steady sensor's first run can so lose one sample that equals the birth, as in [K2](K2.md). Its unverified neighbours are not moved.

**One pairing** has since replaced the two passes. It lists each birth's copies once, and then moves whichever side is in doubt. The second pass had gone through all samples for each birth that had moved.
