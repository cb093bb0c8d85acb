# bridge-undeclared: an undeclared bridge's queued value is acknowledged and dropped

**Found by** [an independent test](../independent-0.6.0-gateways.md), with Mosquitto and the manual's settings.

**How it shows.** A gateway retains its values and sends no times, and its bridge has new credentials with no `--retained`. A pulse of 3 s begins as the bridge's edge dies.
The next edge refuses each topic's first message, and those that equal it. MQTT 3.1.1 acknowledges them all the same, so two alerts were never raised. Health then names the setting. With `new`, with times, or with inherited credentials, the alerts came.

**Open.** Kept as uncertain, a dead gateway's replay would end its silence. Left unacknowledged, it would hold up all that the bridge has.
If the farm knew each topic's last retained message, one that differs would be new in every world. That was not built.

**Test.** `TestKnownAnUndeclaredBridgesQueuedPulseIsKept` is expected to fail.
