# clock-8: samples that fit both sides of a step back can be put on the wrong one

**Found by** the simulation, in seeds 71001122, 71002008 and 71002142.

**Cause.** After a step back two runs have the same stamps. Where two pieces fit equally, the one that came nearer wins. In a shuffled backlog that is chance.
In the third seed it was the last sample before the step, in one flush. That case was not diagnosed.

**State.** The samples were marked in all three. But `estimated` promises too much for them: they should all be `unverified`.

**Test.** `TestKnownShuffledMessagesKeepTheirSidesOfAStepBack`, an expected failure.
