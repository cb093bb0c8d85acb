# change-8: a woken edge dates an old will "now"

**Found by** an independent test of the clients and connectors.

**How it showed.** Gateways with a will of `online=0` left a frozen edge, and reported 1 at the next. When the edge woke, all read 0.

**Cause.** Only a timeout dated a will at the last packet. An end of file that was read on waking got the present time.

**Fix.** An edge watches for its own stalls (`ingest/field/stall.go`). A will that it reads within 2 s of one, on a connection from before, is dated at the stall's start.

**A will that went with its edge** left the value in force for good, if the gateway had died too. What a connection reports of its will's sensors is now logged as a Sparkplug birth is (`field/will.go`), so it is unknown once that edge has gone.
It is known again when the gateway reports it elsewhere, or at its next packet if the edge was only away. We did not log the will and play it, since a frozen edge's connections often live on.
A goodbye cancels that ([again-11](again-11.md)).

**A close that the network delays** came after the next connection's report, and outranked it. A connection's first report of its will's sensors is now logged with its client.
A client has one connection at a time, so while that later one lasts, the old will is left out (`lastvalue/will.go`). Dating every will at its connection's last packet would have shown a quiet gateway offline from long before it was.

**A regression** (retry-1, found by an independent test of this fix). At first any report with the gateway's token counted, so a will was put before what a second connection had reported, and never held. Asking for a will on that connection too was still a guess ([relive-5](relive-5.md)).

**Tests.** `TestAWillThatIsReadOnWakingIsFromBeforeTheStall`, `will_test.go` and `willtime_test.go`, in `internal/edge/ingest/mqtt`.
