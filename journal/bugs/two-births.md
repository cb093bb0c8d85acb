# two-births: the second of two Sparkplug births that are read on waking ends with the first

**Found by** freezing the tests of MQTT. The node's values stayed unknown until they next changed.

**Cause.** Both births were dated at the stall's start, so the doubt that ends the first was not known to be older than the second.

**Fix.** A birth that replaces one on its connection is dated 2 ms later.

**Test.** `TestTheSecondOfTwoBirthsThatAreReadOnWakingStands`.
