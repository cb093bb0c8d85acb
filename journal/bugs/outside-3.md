# outside-3: a Modbus device that needs a pause between requests gives only its first block

**Found by** an independent test with the brokers, controllers and files that sites have.

**How it showed.** A device passed over a request that came within 30 ms of its last answer. Two of its three registers were named as not given, and 6 of 9 alerts were missed.

**Cause.** A slot's requests went back to back, and the later blocks were taken for mute.

**Fix.** A request that times out or is told "busy", much sooner after an answer than any that the device has taken, is sent again after a rest. Once that has helped twice, the link pauses after each answer.
It starts with a pause that costs no polls, and doubles that as needed (`modbus/habits.go`). Once was not taken as enough: one lost request would have slowed a sound device for good.

**What failed.** Where the pause holds across connections, two edges that poll at the same moments still passed each other's requests over, and two blocks got 70% of their samples. An edge that has such a pause now draws another moment in the slot whenever that happens.

**Cost.** About 6 s at each connection of such a device. A mute register that is the second to be asked for holds up the others for 3 s more, once.

**Tests.** `TestADeviceThatPassesOverRequestsByWhenTheyComeIsReadWhole`. `TestTwoEdgesGetOutOfEachOthersWayOnADeviceThatPausesForBoth`. `TestALostRequestSlowsNoDeviceDown` guards the other side.
