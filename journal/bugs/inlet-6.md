# inlet-6: After a new token or a move to OPC UA, steady switches stay unknown

**Found by** an independent test of the gateways.

- **Steps:** a gateway repeats a pump's value with the time of its last change, as docs/telegraf.conf does. It gets a token with another name, as it must while the old one exists.
  Or the edges begin to read the turbine by OPC UA, and the gateway is stopped. `new_gateway_cannot_confirm_switch.py`.
- **Expected:** the pump is known, since a live source reports it.
- **Got:** it is unknown, however often it is repeated. `only while pump` misses its alert. With OPC UA, a false `silent` alert is confirmed too.
- **Repeats:** 2 of 2 each way. 0.3.0 fails the token's case too.
- **Cause:** `repeats` and `sensor.take` in internal/edge/series/sensor.go put the report aside as a resend. The change keeps its first gateway, and `Lives.unseen` in internal/edge/lastvalue/life.go goes by that one's signs of life.
- **Elsewhere:** a pair of redundant gateways of which one dies, or a renamed `source` or measurement. Not run.

**Open.** Mended on branch w-values, which missed the deadline.
