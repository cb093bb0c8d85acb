# cable-4: a bridge's retained values are taken as new samples at each move

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway published a hot value, retained and with no time, and died. When the bridge moved to another edge, that raised a new alert, and ended the silence.

**Cause.** Mosquitto opens each connection with its retained messages, and they were stamped on arrival.

**Fix.** In a bridge's opening, a topic's first such value waits for more (`field/retained.go`). A queued message is always followed by its topic's retained one, so a value that stays alone is a replay.
A switch's value counts at once if it differs from the farm's last, since a farm must learn it somehow.

**Tests.** `TestABridgesReplayOfADeadGatewaysValuesIsNoSample` and `TestWhatABridgeHadQueuedIsKeptThoughItIsRetained`.

**Cost.** One look in the logs for each turbine with such switches. A live gateway's replay still counts twice, as any resend with no time does ([K22](K22.md)).
A periodic sensor's only message ever is taken for a replay, if it comes in the opening.

**Not chosen.** Going by the RETAIN flag alone: a bridge sets it on new messages too. Comparing with a periodic sensor's last sample: the logs may no longer have that.
