# early-regain: a Modbus switch's gap ends up to 0.9 s before its first new reading

**Found by** an independent test of the fix of [hang-ups-vouch](hang-ups-vouch.md). Before that fix, the same script had 74 of 80 switches wrong.

**How it shows.** Devices are away for 5 s, and their switches change meanwhile. On busy cores, 6 to 24 of 80 records then ended a gap before the new value, so the old one seemed to hold for that time. No sample or alert was wrong.

**One cause** was traced in another run. Two edges poll the device as it returns. The later poll stands for both if its session is higher, but the first one's vouching has already ended the gap.

**Perhaps another.** Most of the finder's gaps end on a whole second, some while the device was still away. A slow periodic poll is dated by its slot's start, and is a sign of life from then. That should end no gap which a loss has begun. Two runs that listed every entry did not show the bug.

**It is open.** No fix was tried. To let the earlier of two polls stand would have a returning edge revise saved records, as in [lever-poll](lever-poll.md).

**Test.** `TestKnownAGapLastsUntilTheFirstNewPoll`, an expected failure, has the first cause.
