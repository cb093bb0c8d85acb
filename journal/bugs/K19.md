# K19: a short gap in one of several Sparkplug devices of a kind was not listed

**Found by** reading the code.

**Cause.** Where only some of a kind's sensors are unknown, headquarters went by their silence, and allows 6 s between restatements.

**Fix.** The farm adds a note to a piece in which some are in doubt, and headquarters lists each second of that in which a sensor is not restated (`assemble/restated.go`).

**A second fix.** A pause of 3 to 6 s in one of several JSON or line protocol gateways had no such note. Every span in which a sensor's value is unknown is now [noted by name](../naming-silences.md).

**Test.** `TestAShortDoubtOfSomeSensorsIsListed`.
