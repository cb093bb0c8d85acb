# K19: a short gap in one of several Sparkplug devices of a kind was not listed

**Found by** reading the code.

**Cause.** Where only some of a kind's sensors are unknown, headquarters went by their silence, and allows 6 s between restatements.

**Fix.** The farm adds a note to a piece in which some are in doubt, and headquarters lists each second of that in which a sensor is not restated (`assemble/restated.go`).

**What stays.** A pause of 3 to 6 s in one of several JSON or line protocol gateways of a kind has no such note. A change that is dropped there is [K18](K18.md).

**Test.** `TestAShortDoubtOfSomeSensorsIsListed`.
