# time-6: about 1 in 50 seeds with wrong clocks still fails

**Found by** sweeps of the seeds from 71,003,000 and 71,004,000 on. Besides [time-5](time-5.md), [seed-71004249](seed-71004249.md) and [clock-8](clock-8.md):

| Seeds | What fails | Cause |
|---|---|---|
| 71004124 | An alert is missed. A clock steps back 60 s at a reboot, just before a blackout of 150 s | Mended. A watch that began after the restart took late samples for settled, and called for no look. Nor did it for a step during the blackout |
| 71004038 | A partial record's rolling mean is 103.62 where the samples kept give 103.57 | No value was stale, as first guessed. The runs overlapped by 1.8 s and were not moved, and the checker counted twice a sample that is just like a resend. Both are mended |
| 71003327 | A complete record has no sample in the first step of its window, at a step back | The new offset is a millisecond too large, and nothing is lost. The check was wrong |
| 71200718 | A record is complete in the middle of a move | Mended. A look took the middle of a flush for a delay, so the offset went back and forth by 2 s. And a move's pieces cross one by one, so records now wait for all |
| 71200797 | A final record blames the source for 7 s that two edges have | Mended. A feed that had been cut off missed them. A move had emptied that span, so its piece had no gap to ask for again |
| 71304091 | A rule lists only the last second of a pulse as `predated` | Mended. It lists it from its start: `TestAPredatedPulseIsListedFromItsStart` |
| 71303027 | An alert of a slow switch seems missed | It is raised as its rule begins. The check wanted it earlier, and was wrong |
| 32000253 | A record lacks one acknowledged sample | Mended. It came alone, late, with the stamp and value of one from after a step back, and passed for a resend: `TestALateTwinFillsTheHoleInItsOwnRun` |
| 71004127 | A lone switch's first change is 12 s late, and marked, though a later one proves more | The checker asked for more than is promised, and is [mended](loose-checks.md) |
| 71004541, 71004745 | The check refuses an earlier revision's `not_arrived` | It is true: see [seed-71003208](seed-71003208.md) |
| 71003172, 71004019, 71004047, 71004310 | An alert is up to 9 s later than is due | Its samples wait to be moved |
| 71003074, 71003260, 71004052, 71004234, 71004584 | A value is `unsure` from under 0.2 s before its farm's blackout | A farm knows only its last write. The checker now has [that bound](loose-checks.md) |

**State.** Mended. The last two were these:

- In 71004038, one sample with the first run's last stamp seemed 5 s early, as `as_sent`. It has shown in none of four orders since the checker [tells such twins apart](loose-checks.md) by their times. That this was its cause is inferred.
- [71200254](seed-71200254.md) has a file of its own.

**Tests.** `TestClockStepsBackAroundABlackout`, `TestAlertBetweenAStepBackAndABlackout`, `TestAStepBackWithinAFlushGetsAllOfItsOffset`,
`TestARecordWaitsForAllOfAMoveToCross` and `TestAnEmptiedSpanIsNotSettledWithoutItsStrays`.
