# kept-pause: two answers of "busy" slow a Modbus device until it connects again

**Found by** reading the fix of [outside-3](outside-3.md). In virtual time, a device that was busy for its first two quick requests gave 1,208 of 4,000 samples from then on.

**Cause.** A link never tried to do without the pause that it had learnt.

**Fix.** It puts the pause aside after 20 s, until the device is next busy. One that needs it refuses one request, which is sent again after the pause.
At first the pause was forgotten after 16 quick answers. An independent test of that found that it was then never learnt again.
A pause that was learnt from a timeout is kept, since each try would cost 3 s of polls.

**Test.** `TestADeviceThatWasBusyAtFirstIsNotSlowedForGood`.
