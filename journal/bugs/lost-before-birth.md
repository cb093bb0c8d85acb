# lost-before-birth: a Sparkplug switch kept its value until an NBIRTH, across lost messages

**Found by** an [independent test](../independent-0.6.0-sparkplug.md).

**Cause.** A birth begins its numbers again, so nothing shows that the messages just before it were lost.

**Fix.** `mqtt/tail.go`. From a node's last message until an NBIRTH, its switches are unsure as `connection_lost`, unless the connection is its own. One that has another value in the birth is unknown for that time, if the same edge had its last. See [sparkplug-births](../sparkplug-births.md).

**Test.** `TestASwitchIsNotSureFromItsNodesLastMessageUntilAnNBIRTH`.

**Why only unsure.** A lost pulse gives the same input as a quiet switch, and "unsure" is true of both.
