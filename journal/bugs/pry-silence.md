# pry-silence: a new id starts a sensor's silence afresh

**Found by** an independent test of the latest fixes, as a lead.

**How it showed.** A gateway was silent for 30 s, and an import gave its sensor a new id half way through. `silent for 20s` raised nothing.

**Cause.** `State.WatchedSince` went by ids, so the sensor counted as one that the import had added.

**Fix.** It asks for the id that the sensor had under each version of the rule, by the same successions that reads follow.

**Test.** `TestANewIDNeitherEndsNorBeginsASilence` in the simulation.
