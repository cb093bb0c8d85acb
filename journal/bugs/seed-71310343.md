# seed-71310343: with no quorum, an edge with an old disk works alone

**Found by** a sweep of the simulation. Open.

**How it shows.** An edge came back from a disk image, and the leader died before its new identity was committed. Alerts of the gateways that had used that edge waited 35 s longer, for the quorum.

**Cause.** An edge that learns that its ledger is outdated forgets the ledger's members, and the mesh takes its peers from those (`Edge.addresses`). So it leaves the others' reach until a quorum admits it.
It still takes gateways' samples, and can acknowledge none, as in [K59](K59.md). Why it showed none of those alerts by itself was not traced.

**Not tried.** Keeping the last peers. The others would then give it work, which it would do by the image's rules and catalogue. And it would not reach an edge that was added since, so the edges would place work differently.
It should serve as a second disk, and get no work.

**Test.** `TestKnownAnEdgeWithAnOldDiskWorksWithTheOthersBeforeItIsAdmitted` is expected to fail. With its own disk, the same story passes.
