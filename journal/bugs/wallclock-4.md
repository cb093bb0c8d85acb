# wallclock-4: a fast field clock that is slewed right keeps its offset

**Found by** an independent test of the core under faults of clocks.

**How it showed.** A gateway began 4 s fast, and was slewed to the right time. Every later alert was dated 4 s early, and `unverified`.

**Cause.** Samples that kept their era's lag kept its offset. A slew takes that lag to zero in small steps, so the case that drops an offset was never reached.

**Fix.** A lag that fits a right clock, and not the offset, comes first (`era.offsetOf`). It drops the offset once it has held for 30 s.

**A second cause.** After that, one gateway in four still kept its offset on real processes. With jitter, a lag holds for 10 s while its stamps advance by a little less. Those samples settled the old offset, and the 30 s began again. The test of the stamps now allows for that.

**Tests.** `TestASlewedClockLosesItsOffsetWhateverIsSettled`, `TestAWatchCallsForALookSoonAfterASlewThoughArrivalsJitter`.

**Cost.** A fast clock whose delay grows slowly to match its error loses its offset too, as it did if that grew at once. During the slew, samples are still early and `unverified`.
