# change-8: a woken edge dates an old will "now"

**Found by** an independent test of the clients and connectors.

**How it showed.** Gateways with a will of `online=0` left a frozen edge, and reported 1 at the next. When the edge woke, all read 0.

**Cause.** Only a timeout dated a will at the last packet. An end of file that was read on waking got the present time.

**Fix.** An edge watches for its own stalls (`ingest/field/stall.go`). A will that it reads within 2 s of one, on a connection from before, is dated at the stall's start.

**Not mended.** A close that the network delays, and an untimed sample that is read on waking, still get the time of their reading.

**Tests.** `TestAWillThatIsReadOnWakingIsFromBeforeTheStall`.
