# outdated-chain: after an import, a rewired sensor could have its old node's values

**Found by** an engineer, who compared the ways in which a span is read. It was shown in a unit test, and not on a running farm.

**Cause.** An edge may go on reading a sensor's old node for a moment after an import. A group left such samples out. The chain that serves samples which come in order did not, so rules and records could have them.

**Fix.** An entry with such a sample breaks a feed's chain, and a read's columns leave it to the group.

**Test.** `TestAChainServesNothingThatWasReadByOutdatedSheets`.
