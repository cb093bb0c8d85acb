# inlet-7: A batch gateway that names no components blinds the turbine's other switches

**Found by** an independent test of the gateways.

- **Steps:** the SCADA sensors come by OPC UA or MQTT. A batch gateway sends only vibration, and names no components. So does the manual's example of the Go client, and docs/gateways.md never mentions `Components`. `batch_gateway_blinds_other_switches.py`.
- **Expected:** both sources work, or the gateway is refused with the reason.
- **Got:** the pump is "not heard". The rule that it gates misses its alert, a false `silent` alert is confirmed, and records are partial.
- **Repeats:** 2 of 2 each way, and on 0.3.0.
- **Cause:** `gateway.handOn` in internal/edge/ingest/server.go has each batch speak for all kinds, also those that it has never sent.
  `dropRestatedByBatches`, `appendRestatedHearings` and `appendUnsure` in internal/edge/series then end the other source's values. `carriesIn` in internal/edge/source/stale.go takes such a batch for a carry.

**Open.** No fix is in force.
