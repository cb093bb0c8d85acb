# K25: a frozen edge counted what it read on waking as heard then, and a silence was missed

**Found by** the simulation, in seed 4005637. On real processes, an edge that was frozen for 9 s lost a silence of 17 s on each of line protocol, MQTT and the batch protocol.

**Cause.** A message arrived when it was read, though its gateway had long given it up and sent it elsewhere.

**Fix.** After a stall of 2 s or more, a message whose gateway has hung up counts as having come at its last sample's time, within the stall. On the batch protocol every gateway has left by then, so it holds for any batch from before the waking.
That makes no clock look fast and drops no sample, which ruled out [three earlier ideas](../late-input.md#when-a-frozen-edges-input-arrived). All three silences now ring.

**Two worlds.** A slow clock that sent it later in the stall gives the same input. Its samples are `unverified` until a later one of their run comes on time (`TestAMessageThatLayUnreadProvesNothingOfItsClock`).

**A wrong guess.** That the simulation could show the fix. Its pause holds an edge's packets and lets its clock run, so there the edge can't tell a stall from a slow network, and a request that a network has held does arrive late.

**Tests.** `TestAMessageThatWasGivenUpIsNotHeardOnWaking` and `TestABatchThatLayUnreadThroughAStallIsNotHeardOnWaking`, in `edge/ingest`.
