# inlet-4: After a step back of a source with only heartbeats, a switch keeps its old value, unmarked

**Found by** an independent test of the gateways.

- **Steps:** a turbine has only report-on-change sensors, by OPC UA or with a `heartbeat`. Its clock is set back by 37 s. A door opens, and stays open. `step_back_freezes_switch_unmarked.py`.
- **Expected:** the door is open, or at least `order_unknown`.
- **Got:** a minute later the rule reads it as shut. The record is complete and `as_sent`, with nothing unsure. Coverage says "watching 1 of 1". No alert is active.
- **Repeats:** 2 of 2 each way. With the heartbeat left out (`influx bare`), the value is rightly `order_unknown`.
- **Cause:** `judgeOrder` in internal/edge/lastvalue/report.go drops the mark wherever the gateway is followed, since its periodic samples would show the step. But a heartbeat also makes it followed, and dating ignores heartbeats (`addSigns` in internal/edge/series/watch.go).
- **Elsewhere:** a server that restarted with its clock in 2012 had a door as open for 41 s, unmarked. It had shut four times in them.

**Open.** Mended on branch w-values, which missed the deadline.
