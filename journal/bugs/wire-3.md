# wire-3: After a bridge changes edge, a quiet Sparkplug node stays unknown

**Found by** an independent test of the clients and connectors.

- **Steps:** Real Mosquitto with the manual's settings. A node reports the turbine's state on change, and would answer a rebirth. Oil temp comes from another gateway. The bridge's edge is killed, and the bridge is on the next in 5 s. 30 s later the oil overheats.
- **Expected:** `only while producing | critical if above 95` rings.
- **Got:** no alert and no request for a rebirth. Coverage does say `no data for "only while producing"`. The manual says that values are unknown until reported again, but this node's own connection never broke, so it can't know to report.
- **How often:** 3 of 3.
- **Cause:** `mqtt/sparkplug.go: askForBirths` asks only nodes that have sent on this connection. The ledger's declared sources are not asked when a client subscribes to their NCMD.

**Open.** Mended on branch w-values, which missed the deadline.
