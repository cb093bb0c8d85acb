# judge-10: an alert on trends doesn't name the input that it lacked

**Found by** an independent test of rules and trends. A gateway was away for three of a window's seven periods. The alert was confirmed with no `without`, and the backlog then withdrew it.

**Cause.** The calculation didn't report which rows it lacked.

**Fix.** It notes each period with no row, or with too few samples, and an alert names those that bear on it. It isn't provisional: a live alert waits 60 s for a hole, and one on trends is judged later than that anyway.
Too few is under 98% of the declared rate, or of the most that the sensor has sent if that is less. By the declared rate alone, a sensor that is always slow would mark every alert.

**Test.** `TestAnAlertNamesTheRowsThatItLacked`.

**Cost.** A hole under 12 s in a period is not named.
