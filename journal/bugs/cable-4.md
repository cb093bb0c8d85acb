# cable-4: a bridge's retained values are taken as new samples at each move

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway published a hot value, retained and with no time, and died. When the bridge moved to another edge, that raised a new alert, and ended the silence.

**Cause.** Mosquitto opens each connection with its retained messages, and they were stamped on arrival.

**First fix.** Such a value counted if it differed from the sensor's last, and else waited in memory for a message that was no replay. A gateway that repeated its value during the move, and then died, had that acknowledged and dropped.

**Fix.** The gateway's record says whether such values count. With no word, they are kept with the mark `may_be_replay` ([more](undeclared.md)), and health names the setting (`field/retained.go`). See [a gateway has a record](../a-gateway-has-a-record.md).

**A wrong guess.** We first took a topic's second message for proof of life. Mosquitto 2.0.11 sends one copy for each attempt to connect and one more, and that last one overtakes its queue. Its packet ids tell them apart (`mqtt/bridge.go`).

**Tests.** `TestABridgesReplayOfADeadGatewaysValuesIsNoSample` and `TestARepeatThatABridgeHadQueuedIsKept` are the two worlds.

**Not chosen.** Going by the RETAIN flag alone: a bridge sets it on new messages too.
