# seed-71320198: a lone switch's alert named a change as missing that the farm had

**Found by** a sweep of the simulation.

**How it showed.** The clock of a gateway with only a switch was put right. An alert 14 s after its next change was provisional for 46 s, and then named that change as input that it lacked.

**Cause.** To move the change gave its channel a new feed, and so a new watch, which knew nothing of the wait. A wait with no watch ends when its source has been on time for 15 s, which a lone switch never shows.

**Fix.** A wait that is only for changes ends with its last look (`edge/source/leftover.go`). That holds after a failover too.

**Test.** `TestADoubtOfALoneSwitchEndsWithItsLook`.
