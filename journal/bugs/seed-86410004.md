# seed-86410004: another gateway's pause hid a switch's `predated` pulse

**Found by** the simulation, with `-draw starved,clocks`.

**It showed** for a gateway that sends only changes, by a clock that is 60 s slow. A pulse was dated before its rule, and the rule's coverage didn't list it, as [time-4](time-4.md) would have it.

**Cause.** A late sample counts as delayed if it fills a pause between entries that came on time. A switch's feed has the signs of life of all its turbine's gateways, and took any one's pause.
Here that was the time before another gateway first connected.

**Fix.** Each gateway has its own pauses (`edge/series/lagging.go`).

**Test.** `TestOnlyItsOwnGatewaysPauseExplainsALateChange`. Three simpler stories of the simulation passed without the fix too, and were dropped.
