# gauge-4: the grid report invented a dip before a swell

**Found by** an independent test of the latest fixes. No release had it.

**How it showed.** 690 V swelled to 780 V, with one bad sample in the snapshot's first 3 s. The report had a dip to 88%.

**Cause.** The fix of [socket-2](socket-2.md) took a start with under 3 s of sound values for a voltage that always stands that high.

**Fix.** If its first value is within the alert's limit, and a swell could have begun from that, its usual voltage is not known.

**Test.** `TestWhatCameBeforeASwellIsNoDip`.
