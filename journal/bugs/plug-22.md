# plug-22: behind a busy bridge, a live retained message is dropped

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway's retained start-up message came 30 s after its bridge had connected. With `--retained old` it was acknowledged and dropped.

**Cause.** Only a pause of a second, or ten minutes, ended a bridge's opening. Steady traffic has no such pause.

**Fix.** Mosquitto 2.0.11 gives its replays ids in one row, just after those of its greeting. So the first later id that is not retained, or repeats a topic, ends them (`mqtt/bridge.go`). What it had queued stays suspect, whenever that comes.
A queue of over 65,535 has the greeting's ids too, and is told by that.

**Test.** `TestARetainedValueIsNewOnceItsBridgeHasSentALiveOne` failed before.

**At QoS 0** there are no ids, and a test of the fix showed the loss there again. Mosquitto's replays then overtake its queue, so a topic that first comes after any other sort of message is new. `TestARetainedValueAtQoS0IsNewIfTheReplaysHadNoneOfItsTopic` has that.
