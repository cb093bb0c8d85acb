# seed-87803011: a twin's resend counts twice in a rounded second of nine samples

**Found by** a sweep of new seeds.

**How it showed.** A Sparkplug twin with rounded times was cut off, and then resent its last few messages out of turn. Records had some samples of the last two seconds twice.

**Cause.** Jitter had given those seconds nine samples of ten. The count believed its copies only if just ten were left without them, and went by the other leg only if that had just ten.

**Fix.** One too few will do for both, where the leg has clearly too many with its copies (`series/rounded.go`). For the first, no copy may be a single sample, which could be a value's return.

**What failed.** To follow a resend from message to message. The seed's ended in a message that went on with new samples, and that is also the input of a value that returns.

**Test.** Three more cases of `TestTheRateTellsCopiesFromReturnsInARoundedTime`, of which two failed before. The seed has no sample twice any more.

**Left.** It still fails, and is the expected failure: in the first second after another turbine's reboot, samples of one stamp are out of order. That gateway's clock is half a second off, so its rounded stamps are no whole seconds.
By reading, a birth there came out of turn, and no message had the three samples that would show that (`birthsOutOfTurn`). That was not traced.
