# inlet-8: A bad status from a server's start holds for good

**Found by** an independent test of the gateways.

- **Steps:** a server restarts, and gives BadWaitingForInitialData for 5 s, with no source time. It then gives the pump as Good, with the time of its last change. `opcua_bad_at_boot_holds.py`.
- **Expected:** the pump is good. One connection's notifications are in order.
- **Got:** it stays bad, and the rule that it gates misses its alert. Coverage does list the turbine as blind.
- **Repeats:** 3 of 3. If the good value comes in the connection's first 3 s, the second takeover puts it right.
- **Cause:** `valueOf` in internal/edge/ingest/opcua/value.go dates the bad value by the server's present. `writeNext` in internal/edge/ingest/direct/write.go adds the earlier good one as a late change, and starts no dispute.
- **Elsewhere:** BadNoCommunication, and then the old value with its old time.

**Open.** No fix is in force.
