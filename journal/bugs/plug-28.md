# plug-28: a dead gateway's retained sample ends its silence, if it has a time

**Found by** an independent test of the clients and connectors.

**How it showed.** At a bridge's move, Mosquitto sent a dead gateway's last message again. Its silence ended, and a second alert followed.

**Cause.** Only values with no time were held against the bridge's opening. Any other was heard at its arrival, and so was a heartbeat.

**Fix.** In such a message, a sample that is older than 2 s and one and a half of its sensor's periods is logged as a birth's old sample is: it is kept, and is no sign of life (`field/retained.go`). A living gateway would have sent a later one.

| Other option | Why not |
|---|---|
| Hear none of an opening's | A slow sensor's sample from during the move would give a false silence |
| Look whether the logs have it | One look for each retained topic at each move |

**Tests.** `TestAReplayWithATimeEndsNoSilence` failed before. `TestASlowSensorsRetainedSampleFromDuringAMoveIsHeard` guards the other side.
