# K9: three seeds give a confirmed alert a wrong end, standing or value

**Found by** a sweep of the simulation. Seed 21000196 was added later.

**Cause.** In three seeds the check wanted what the farm could not know. The engine is unchanged for these.

| Seed | The check's fault | It now |
|---|---|---|
| 6000541 | It restated a batch gateway's switch through an outage, though the gateway rebooted before it could send any of that. So it saw 10 s of calm where the farm had 3 | Stops at the outage's start |
| 21000196 | It stopped restating in a field gateway's pause of 2.9 s, which nothing shows | Stops only for one of over 3 s, or a lost MQTT connection |
| 240271 | It wanted an alert's exact value in a span that the farm had declared unjudged, with both budgets at zero | Compares values only outside such spans, as it does all else |

**A wrong guess.** That 240271's span had not been declared. It had.

**Left.** Seed 6000691 passed before these changes, in two orders, and its first failure was never diagnosed.

**Tests.** The three seeds, in `once_failed.txt`.
