# twin-one-time: a twin's samples of one time count twice

**Found by** two line-protocol senders on real processes.

**A loss, mended.** A sensor of 10 Hz had its times rounded to seconds, and sent 50 to 54, then 53, 52, 51, 50, 51. Declared a twin, it lost the last five, which had been acknowledged: the primary took them for the other connection's copies.
It now leaves an entry whole if one of its whole seconds has other values already. `TestAValueThatReturnsWithinARoundedTimeIsNoTwinsCopy` failed before.

**Counted twice, mended.** If one connection lagged, "on" and "off" with one time were served as on, off, on, off. Nothing said which connection had brought a sample.
Each now names its leg ([twins](../twins.md#samples-of-one-time)).

**The limit.** Where only the source could tell a copy from a value's return, both are kept:

- The two legs have one name.
- A client id that the farm has not seen begins in the middle of a time. It may be the lagging leg, or the leading one after a restart. A periodic sensor's count [mostly tells](rounded-twice.md).
- The legs send one time's samples in different orders, or one resends several messages one by one.
- A message begins with just the samples that ended its leg's last one. That is a resend on any gateway, but the other leg may cut them otherwise.

A sample is still taken for a copy if its leg has itself dropped the start of that time, the other leg never brings it, and its value came earlier in that time.

**Test.** `TestKnownATwinsNewLegCountsOnce`.
