# plug-11: a wrong clock's death turns complete records partial

**Found by** an independent test of the clients and connectors.

**How it showed.** A quiet node's clock was 0.3 s fast, and its will had the time at which it had connected. Its values became unknown back to its birth. A slow clock's DDEATH did the like.

**Cause.** The fix of [wire-9](wire-9.md) compared a source's time with an arrival.

**Fix.** A node's timestamps are compared only with each other, and turned into the farm's time by their least lag (`mqtt/death.go`). A death that is stamped after the node's last message counts from then. Any other is a will, which makes values unsure from when that message was sent.

**Test.** `TestAWrongClockBackdatesNoDeath`.

**Cost.** None.
