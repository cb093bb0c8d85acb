# K45: too little processor time makes alerts late

**Found by** scenarios on overloaded computers. K46 and K67 are the same.

**It shows** when ten edges, which should have two cores each, share a few. `peak-failure` with 30 turbines on four cores had 382 late alerts, by up to 1.1 s.
`chaos` at full size on eight had 5,962, mostly of its storms. No answer was wrong, and no edge took over 1 GiB.

On two cores, `storm`'s generators never caught up, as in K46.

**Cause.** A storm's alerts are applied by every edge at the same moment.

**State.** No fix is possible in general: the work has to be done somewhere. What fed itself is mended, so a farm recovers when it has its processors back: see [load-3](load-3.md), [K61](K61.md) and [K62](K62.md).
Sensors that all repeat just under 2.5 times a second (K44) are such an overload too. That has not been run.

**On 4 cores,** `alert-rate` once had 312 of 1,804 pictures complete at 151 s, where the engine before the deputy and the new scheduler had 1,488. On 8 cores it keeps up. That is not diagnosed.

**On the link,** starved edges also send more [padding](../flaky-tests.md#padding-on-starved-machines). Each has its own budget, so a farm whose lead keeps moving could exceed the test bed's allowance of bytes.
That has not been seen since there is a budget. Padding repeats no sample, which is what promise 9 forbids, so it has no expected failure.

**One more loop that fed itself** is mended in [behind-1](behind-1.md). `storm` on three cores was not repeated.
