# twin-one-time: a twin's samples of one time count twice

**Found by** two line-protocol senders on real processes.

**A loss, mended.** A sensor of 10 Hz had its times rounded to seconds, and sent 50 to 54, then 53, 52, 51, 50, 51. Declared a twin, it lost the last five, which had been acknowledged: the primary took them for the other connection's copies.
It now leaves an entry whole if one of its whole seconds has other values already. `TestAValueThatReturnsWithinARoundedTimeIsNoTwinsCopy` failed before.

**What is left.** Such copies are read as resends, and only a whole message's, or the latest sample's, is known for one. If one connection lags by a second, "on" and "off" with one time, in two messages, are served as on, off, on, off.
The same goes for a periodic sensor's rounded times, whose copies the first version did drop. Nothing is lost.

**Cause.** No entry says which of a twin's connections brought it, or how many samples of that time came before it there. Without that, a value's return and a copy look alike.

**Test.** `TestKnownATwinsChangesOfOneTimeCountOnce`.
