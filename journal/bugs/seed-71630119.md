# seed-71630119: samples moved to and fro, and crossed the link again

**Found by** a sweep of the simulation.

**Cause.** A step's first answer held only while the very last message had its lag. So the backlog after an outage undid it, until the sensor was live again.

**Fix.** It stands until a lesser lag disproves it.

**Test.** `TestAFirstAnswerStandsWhileABacklogComes`.
