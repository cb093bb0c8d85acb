# alias-races: Sparkplug values can go to the wrong sensors around a birth

**Found by** an [independent test](../independent-0.6.0-sparkplug.md), which has the cases.

**Open.** Two births with other aliases that come within 20 ms and out of order are taken in the wrong order. And the first message that a connection ever has overtaken passes, if it is from before such a birth and has just the next number.

**Test.** None yet.
