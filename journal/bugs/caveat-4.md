# caveat-4: Acknowledged Sparkplug samples are lost, with their alert

**Found by** an independent test of the manual's stated limits.

A bridge moves, and sends 30 samples by alias at QoS 1 on MQTT 3.1.1. Each message gets its PUBACK. All 30 are lost if that edge dies before the rebirth. QoS 0 does the same (1 of 1).
They are also lost **with no edge failing**, if the rebirth has one more metric. The record then blames the source (`source_silent`).
Cause: `sparkplug.hold` and `release` (internal/edge/ingest/mqtt/held.go).

**Open.** No fix is in force.
