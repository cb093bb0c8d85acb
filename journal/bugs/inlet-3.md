# inlet-3: An OPC UA server that hangs leaves its switches known, and their records complete

**Found by** an independent test of the gateways.

- **Steps:** the server is frozen for 20 s, and goes on with its sessions. A door is open for 4 s of that. `opcua_frozen_server_complete.py`.
- **Expected:** the door is missing or unsure for that time. The 10 Hz power's gap shows that nothing was sampled.
- **Got:** the door's record is complete, with no opening and no mark. The farm also confirms a `silent` alert on that door for the same time. A door that stays open is dated 18 s late, with no mark.
- **Repeats:** 3 of 3, and on node-opcua with a SIGSTOP of 9.5 s.
- **Cause:** `subscription.deliver` in internal/edge/ingest/opcua sets `Confirms` for all the time since the last publish. `batch.confirm` in internal/edge/ingest/direct/write.go then makes up a heartbeat for each second of it.
  That is right only after a stall of the network. Subscribing to the server's clock, as docs/telegraf.conf does, would tell the two apart.

**Open.** No fix is in force.
