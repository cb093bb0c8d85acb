# check-17: a fast clock's birth that a woken edge reads late makes a connected node unknown for good

**Found by** an independent test of the fixes. It is [conn-7](conn-7.md) with a clock that is 10 s fast.

**How it showed.** A node sent a birth to a frozen edge, and was born at another 4 s later. From the waking its values were unknown, and a gated rule missed its alert.

**Cause.** The old birth was dated by its raw timestamp, so it seemed the newest, and the end of its connection doubted the values.

**Fix.** A connection remembers the most that its timestamps have been ahead of their reading, and takes that off. It errs early, which is how a message with no timestamp is dated: at the start of the stall.

Until it has read one as it came, nothing has shown how fast the clock is, so all that it reads on waking gets that time. No birth on another connection can lie in between, if this one is still the node's.

**Tests.** `TestAFastClocksBirthThatIsReadOnWakingEndsNoLaterOne` and `TestAFastClocksFirstBirthThatIsReadOnWakingEndsNoLaterOne`.
