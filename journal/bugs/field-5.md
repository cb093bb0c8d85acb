# field-5: one odd Modbus answer costs the whole turbine

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** Any failure but an exception or silence ended the connection before anything was delivered, and the next began in the same order.

**Fix.** Such a request is tried once on a new connection, since the last may only have been closed. If it fails there too, its block is treated as a mute one: split, asked for on the prober's connection, and named.
A connection that has timed out is left too, since some devices never answer on it again. What was read before a device's end is delivered.

**Tests.** `edge/ingest/modbus/breaks_test.go`. On real processes, with a row of 8 registers that ran past the device's end and one more beyond it, jsmodbus 5.0.0 gave none of 7 sound sensors before and all 7 after. pymodbus 3.0 gave all 7. Both had the other 4 named.

**What failed.** The first version dated the second try's answer by the first request, up to 0.5 s early. Seed 925000003 showed that.
On a device with room for one connection, the prober could take that room while the poller was connecting again, and sound registers were then blamed. A test showed it in 3 runs of 25. A block is now blamed only if the last sound one still answers.
To split such a block by halves on the poller's own connection, as for an exception, would cost about five round trips for each wrong register, and was not built.

**Limit.** A device that takes no connection for over 0.5 s after a request counts as gone. What came before is delivered and the request is named, but later blocks are not read.

**Later.** A device that took over 0.5 s to accept its next connection ended the poller, and each new one began with the first block, so the others were never read.
If a connection was too short for a whole poll, the poller now delivers what it has, reports the wait, and keeps its place for as long as it takes. A block that has yet to be read also no longer gives way to faster ones for good.
A connection that had lasted longer still ends after 0.5 s, and that time is listed as a gap. See `TestNoBlockIsStarvedHoweverLongADeviceTakesNoConnection`.
