# inlet-2: The writing edge lacks some sensors, and what the standby reads of them is thrown away

**Found by** an independent test of the gateways.

- **Steps:** an OPC UA server allows four sessions, and has a limit on monitored items. The writing edge is killed and restarts. Its old session still holds items, so two of its three nodes are refused.
  It takes the writing back from an edge that has all three. The oil overheats, and a door opens. `opcua_standby_samples_dropped.py`.
- **Expected:** both alerts, since the standby gets every sample.
- **Got:** no alert. The oil's record has 0 of 81 samples. **The door's record is complete, and says that it is shut.** This lasts as long as the connection.
- **Modbus:** the same, if the device answers the owner's connection with exception 1. With exception 6 or 4, all alerts are 10 s late. `modbus_owner_with_no_answers_writes.py`.
- **Repeats:** 3 of 3, and once on node-opcua. Modbus 3 of 3 for each of 1 and 6. They pass with nothing refused.
- **Cause:** all in internal/edge/ingest/direct. `connection.status` and rivals.go call a connection live whatever it lacks. `noteKept` has a span kept for all sensors, so the standby's `look` lets go of its own.
  `takeOver` says `Unbroken`, and `confirm` says `Alive`, for sensors that the connection doesn't read. So the last value stays known.
- **Not the known limit** that a refused node is not asked for again. Here the farm has the samples, and a record is wrongly complete.
- **Elsewhere:** a standby with refused nodes that takes over from a dead owner.

**Open.** No fix is in force.
