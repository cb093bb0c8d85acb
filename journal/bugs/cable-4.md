# cable-4: a bridge's retained values are taken as new samples at each move

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway published a hot value, retained and with no time, and died. When the bridge moved to another edge, that raised a new alert, and ended the silence.

**Cause.** Mosquitto opens each connection with its retained messages, and they were stamped on arrival.

**Fix.** In a bridge's opening, such a value counts at once if it is the sensor's first, or differs from its last. Otherwise it waits for a message that can't be a replay (`field/retained.go`, `mqtt/bridge.go`).

**A wrong guess.** We first took a topic's second message for proof of life. Mosquitto 2.0.11 sends one copy for each attempt to connect and one more, and that last one overtakes its queue. Its packet ids tell them apart.

A retained start-up message still undoes a later change on another topic: see [pry-3](pry-3.md).

**Tests.** `TestABridgesReplayOfADeadGatewaysValuesIsNoSample`, `TestWhatABridgeHadQueuedIsKeptThoughItIsRetained` and `TestARetainedValueIsNewOnceItsBridgeHasPaused`.

**Cost.** A look in the logs for each kind and turbine with such values, as a bridge connects. A live gateway's replays still count, as any resend with no time does ([K22](K22.md)).

**No fix is possible for what is left.** A gateway that repeats its last value while the bridge moves, and then dies, gives the same input as a replay. So does the only message of a periodic kind that has been silent for over an hour. Both are taken for replays, and so are acknowledged and dropped. Such a sample waits in memory, so an edge's death drops it too. `TestKnownARepeatThatABridgeHadQueuedIsKept` is the expected failure.

**Not chosen.** Going by the RETAIN flag alone: a bridge sets it on new messages too.
