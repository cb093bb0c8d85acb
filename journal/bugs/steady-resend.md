# steady-resend: a steady sensor's resend that is as late as a later step counts again

**Found by** reasoning from [seed-86400016](seed-86400016.md).

**It shows** if no sensor of a message changes, its resend comes as late as its fast clock then steps back, within half a second, and an outage lies between.

**Two worlds.** A clock that steps back, sends that one message and goes away gives the same input. The farm keeps both, so as to lose no acknowledged sample.

**Test.** `TestKnownASteadySensorsResendBeforeAStepCountsOnce`.
