# left-305: An unreadable MQTT message leaves an old value in a complete record

**Found by** an independent test of what earlier fixes had left.

It is cut short before the sensor's name ends, and gets a PUBACK. Its topic names the turbine, so that gateway's switches could be marked `unsure`.
Cause: `jsonMessage.refuse` (internal/edge/ingest/mqtt/json.go). The row's other half is not a fault: the code is `source_silent`, but its words say that a change may have been refused.

**Open.** No fix has been tried.
