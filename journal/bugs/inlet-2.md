# inlet-2: the standby's samples are dropped where the writer lacks those sensors

**Found by** an independent test of the clients and connectors.

**It showed** on a server with a limit on monitored items. A restarted owner got one node of three, and took the writing back. Two alerts were missed, and an open door's record was complete and shut.

**Cause.** A status spoke of times alone, so a time that was kept counted for every sensor. The writer's signs of life kept every value known.

**Fix.** Messages and statuses list the sensors that a connection does not read. The standby writes those as they come, and vouches for them. The writer makes unknown those that nobody reads.
Electing the edge with more sensors was not built: two edges may each have some that the other lacks. Statuses gain five fields, which release 0.4.0 passes over.

**Test.** `TestTheStandbyWritesTheSensorsThatTheOwnerIsRefused` and `TestAValueIsKnownOnlyWhileSomeConnectionReadsIt` in `edge/ingest/direct`.
