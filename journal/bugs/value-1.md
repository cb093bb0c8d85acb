# value-1: a dead OPC UA server gave a complete record of flat lines

**Found by** a pilot with Telegraf, set up as the manual said.

**It showed** when the server was stopped and Modbus was left up. Power and rotor speed were flat, all streams were whole, and no `silent` alert came.

**Cause.** Signs of life went by the gateway's token, so Modbus samples vouched for the subscription's values.

**Fix.** A source behind a gateway has its own signs of life, and a heartbeat is one. A subscription with none is silent when it is quiet, and its records are partial. See [unsure-values](../unsure-values.md).

**Tests.** `sources_test.go` in `internal/edge/ingest/influx`, and `TestADeadSourceBehindALiveGatewayIsSilentAndMissing`.
