# bridge-undeclared: an undeclared bridge's queued value is acknowledged and dropped

**Found by** [an independent test](../independent-0.6.0-gateways.md), with Mosquitto and the manual's settings.

**How it showed.** A gateway retains its values and sends no times, and its bridge has new credentials with no `--retained`. A pulse of 3 s begins as the bridge's edge dies.
The next edge refused each topic's first message, and those that equal it. MQTT 3.1.1 acknowledges them all the same, so two alerts were never raised. Health then named the setting. With `new`, with times, or with inherited credentials, the alerts came.

**Fix.** Such a value counts, with the mark `may_be_replay`, whatever the age of the credentials, and health names the setting (`field/retained.go`). The refusal is gone, and so is the ending of a connection to have it sent again.

| Option | |
|---|---|
| Keep it as uncertain | No rule uses it, so the alert is still missed |
| Leave it unacknowledged | It holds up all that the bridge has |
| Remember each topic's last retained message | One that differs is new in every world, but a repeat is still lost ([pry-2](pry-2.md)). Not built |
| **Count it, with the mark** | Chosen. The mark is true in both worlds, and inherited credentials already had that path |

That now holds only for inherited credentials, and no replay is heard: see [undeclared](undeclared.md).

**The cost, at the time.** Until the site declares `old`, a dead gateway's value can raise a marked alert at each move. It is also heard, so its silence is counted anew, with no mark, and an open alert of that can end and be raised again. That is by reading: with a limit of 5 s, the alert stayed open. Not hearing it would give a living gateway a false silence instead.

**Tests.** `TestAnUndeclaredBridgesQueuedPulseIsKept` and `TestEveryCopyThatAnUndeclaredBridgeOpensWithIsKeptAndMarked`. Both failed before.
With Mosquitto and a killed edge, a pulse of 0.5 s during the move raised its alert, marked, and health named the setting.
