# ci-ports: tests of the MQTT and line protocol servers failed when their process stood still

Found by running the tests while their process was stopped and continued at random, for up to 2.5 s. Line protocol's failed 2 of the first 4 runs, and MQTT's 3 of 7.
The first below had also failed once on a busy machine.

| Test | Cause |
|---|---|
| `TestAFarmsGatewaysWriteAtOnce`, `TestMessagesGoOnToTheFarmWhileTheirAnswersWait` | They hold the disks' answers back while they send, and a server waits only 8 s for those |
| `TestSparkplugValues` | A value is restated on each whole second, and the test wanted no restatement |
| `TestOnlyItsOwnDeathEndsASession` | The server noticed the stall, and gave two births one date. That is a fault of the product: with no stamps to tell them apart, the end of the first also ended the second |

**Fix.** All tests against these servers run in virtual time, over TLS on a network in memory, with the same clients and checks. `TestMosquittoPub` needs a real socket, and runs before the others.
The cost is that line protocol meets a real socket only in the tests of whole clusters.
