# pilot-12: COMTRADE has a wrong rate if times are in milliseconds

An independent trial of a pilot site on real processes found it. A 60 Hz sensor was written at 58.82 Hz, without 71 of its 3,601 samples.

**Cause.** The step was the median spacing, 17 ms.

**Fix.** It is the median or the declared step, if either stays within half a row of the samples throughout. Otherwise it is the mean of the spacings with no gap.

**Test.** `TestTimesInMillisecondsKeepTheirRate`.
