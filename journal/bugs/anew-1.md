# anew-1: a Modbus device that was silent for 15 s is never read again

**Found by** an independent test of the fix for [peers-1](peers-1.md), before any release had that.

**Cause.** Every block counted as mute, and was asked for only on a further connection, which the device did not serve.

**Fix.** Until some block has answered, the poller asks for itself, and the first answer wakes all blocks. A probe first reads a sound block, to see that its connection is served.

**Test.** `TestASilentDeviceIsReadAsSoonAsItAnswersThoughItServesNoOtherConnection` in `edge/ingest/modbus`.
