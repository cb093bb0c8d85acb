# spool-1: a reader drops a message that a stuck primary has never logged

**Found by** an independent reading of the code. It was not seen on real processes.

**Cause.** A reader lets go of a message 20 s after writing it, on the ground that it is then in some log. But an entry went to its taker's own log only if its primary was out of reach. One that answered and took nothing was waited for until the write was given up.
MQTT at QoS 0 goes the same way.

**Fix.** An entry that no gateway will send again goes to its taker's log after 6 s without an answer, which is before its write is given up.

**Not chosen.** To hold messages until they are seen in a log. With full disks that has no bound, and each new try writes them all again.

**Cost.** Such entries are strays, and are judged as late input.

**Test.** `TestWhatNoGatewayWillResendIsKeptThoughItsPrimaryIsStuck`.
