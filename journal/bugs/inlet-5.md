# inlet-5: A slow clock's heartbeats hide an outage

**Found by** an independent test of the gateways.

- **Steps:** a source with heartbeats has a clock that is 25 s slow. It is down for 15 s, and a change is lost. `slow_heartbeat_hides_pause.py`, on line protocol or with `opcua`.
- **Expected:** a partial record, and on line protocol `gateway_paused` afterwards. The control has those.
- **Got:** a complete record without the change, and nothing unsure. An admin's right offset doesn't help.
- **Repeats:** 2 of 2 each way.
- **Cause:** in internal/edge/ingest/field/signs.go, `signAt` gives a heartbeat no offset, and `appendUnsampled` counts it both at its own time and at its arrival. Each series fills the other's pause.
  On OPC UA, `reader.doubt` is also dated by the edge's clock, and the changes by the server's. Where a gap is listed, it is off by the clock's error.
- **Elsewhere:** a clock 40 s fast with a flush each 10 s. All of a flush's heartbeats count at its arrival, so the value is nearly always unknown, and an alert with `for 12s` was missed. Seen once, with a right clock passing beside it.

**Open.** Mended on branch w-values, which missed the deadline.
