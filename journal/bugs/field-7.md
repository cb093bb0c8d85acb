# field-7: one overtaken Sparkplug message blinds a node that can't be asked

**Found by** a test with gateways as sites have them.

**How it showed.** Two messages changed places, and the node's unchanged values stayed unknown. A device whose DBIRTH overtook the NBIRTH was not read again.

**Cause.** The first number out of turn counted as a loss, which nothing could take back. An NBIRTH forgot every device.

**Fix.** The doubt is taken back when the message comes, however late, and an NBIRTH takes up what has overtaken it: see [the design](../sparkplug-nodes.md).

**Tests.** `TestAMissingMessageLeavesASwitchUnknownUntilItComesHoweverLate` and `TestMessagesThatCrossARebirthGoByTheirOwnAliases`.

**Cost.** A new notice in the log. After a true loss, the node is asked for a birth 0.25 s later than before, or 2 s if it has been out of order.
