# lost-before-birth: a Sparkplug switch keeps its value until an NBIRTH, across lost messages

**Found by** an [independent test](../independent-0.6.0-sparkplug.md).

**Open.** A birth begins its numbers again, so nothing shows that the messages just before it were lost.

**Test.** None yet.
