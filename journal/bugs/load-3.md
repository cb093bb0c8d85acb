# load-3: a farm stayed down after a short lack of processor time

**Found by** an independent test of failover under load.

**It showed** when three edges shared one core for 45 s. With their cores back, gateways fell behind by a second each second, and each edge grew past 6 GiB.

**Cause.** Resends fed themselves. A replay stopped being paced once acknowledgements had stood still for 500 ms. That was meant for an edge that is alone, but is just as true of a farm that is overloaded.
The backlog overflowed the mesh's queue, which was thrown away and filled again at once. Gateways heard nothing, moved, and sent it all again.

**Fix.** A replay goes on unpaced only if the routing or an edge's status says that it lacks two working disks, or after 20 s with no acknowledgement at all. So a new connection adds 512 kB to an overloaded farm, and no more until some is kept.
That window alone would never catch up on slow disks, so it grows with the time that acknowledgements take, up to 10 s of samples. Resends between edges wait while 8 MB are queued for their receiver.

**Cost.** While a farm is slow, a gateway that is behind is judged only as fast as its samples are kept.

On real processes the gateways caught up 35 s after the cores came back.

**Test.** `TestAFarmThatIsOnlySlowIsNotFloodedByAReplay` and its neighbours in `internal/edge/ingest`, and `TestResendsWaitForRoomInTheMesh` in `internal/edge/keep`.
