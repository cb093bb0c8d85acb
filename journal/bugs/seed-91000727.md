# seed-91000727: a record doesn't show an offset of just over a millisecond

**Found by** seed 91000727, in which the Go client spreads a small step of its clock over 12 s.

**Cause.** Offsets that differ by under 1 ms are one clock's, and the lesser stands for both. One under 1 ms is not shown. So the last offset of the slew, 1.000125 ms, was joined to the 126 ns that followed it, and went unshown.

**Fix.** `sameClock` never joins across that line.

**Test.** `TestTheLastMillisecondOfASlewIsShown`, and the seed.
