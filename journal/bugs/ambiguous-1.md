# ambiguous-1: a rule's coverage listed a right clock as ambiguous

**Found by** `TestImportsChangeNoAlertOrRecord`, on a busy computer.

**Cause.** A Sparkplug birth and the next message shared an entry, so the birth's sample was there twice, and passed for a second run. That run of one sample ended on another, which `markOverlaid` takes for a sign of a wrong clock.

**Fix.** A sample that leaps ahead within a message, and is repeated there, is a resend. A lone sample that came on time is not marked for lying on others.

**What failed.** Coverage first left out turbines that had never had an offset. The samples stayed marked, and it hid a true doubt too: a clock that is fast only within an outage never gets an offset. That filter is gone.

**Test.** `TestNoLookMarksARightClocksBirth`.
