# clock-10: a field clock's step makes a record partial with nothing lost

**Found by** an independent test of dating on real processes, in nine of nine clocks that stepped. Their alerts and times were right.

**Cause.** An estimated offset leaves a seam of 0.1 to 0.2 s, which is listed. Its words now say that it may be only the estimate's.
One clock was 20 s fast, and was put right in a 30 s outage. Its record lists 7 s and 2 s as `source_restarted`, and has those samples. That is not diagnosed.

**Test.** None yet.
