# inlet-11: A live gateway that repeats old values waits behind other gateways' backlogs

**Found by** an independent test of the gateways.

- **Steps:** a live gateway reports 1,500 switches again with the times of their last changes, as the manual asks. Sixty others are uploading backlogs. `old_times_put_live_gateway_in_queue.py`, which wants four free cores.
- **Expected:** its next alert is at most 1 s late.
- **Got:** 5.1 s and 11.2 s, and a live write got 503. A like gateway that gave the present time took 0.0 s and 0.2 s in the same runs, so the farm had room for live samples.
- **Repeats:** 2 of 2.
- **Cause:** `Part.entries` makes an entry for each old time. `Place.Leave` in internal/edge/ingest/gate.go charges them as a backlog, and the next message waits for that, however live it is.
- **Elsewhere:** a Sparkplug birth, and each takeover of an OPC UA connection.

**Open.** No fix is in force.
