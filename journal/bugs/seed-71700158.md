# seed-71700158: a rightly stamped change was moved an hour back

**Found by** a sweep of the simulation.

**How it showed.** A clock that was an hour fast was put right in an outage, and the backlog came newest first. A change from after that got the old offset.

**Cause.** No offset may put a change after one that both its stamp and its arrival precede. An older change, with a stamp an hour ahead, had come after it.

**Fix.** That rule yields if the gateway's periodic samples have the change's stamp under its own offset, and not under the other.

**Tests.** `TestAChangeKeepsItsOffsetThoughAnOlderOneComesAfterIt` in `internal/edge/dating`, and the seed.
