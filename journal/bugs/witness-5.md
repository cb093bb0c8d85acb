# witness-5: One edge that keeps failing holds back records whose samples are acknowledged

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** Two edges of three are off for 30 s, and a turbine overheats. One returns for good, and the batch gateway sends everything again, which is acknowledged. The third is up for 1 s in every 20.
- **Expected.** A complete record soon after the quorum's return.
- **Got.** 139 s later, when the run ends, it is `collecting`, with 12 s around the alert `not_arrived` on an idle link.
- **How often.** 2 of 2, and the control passed 1 of 1. With both back it is complete in 7 s. With the third simply dead (`dead`), it takes 64 s.
- **Cause.** `HurrySync` (`edge/keep/secure.go`) blocks every pull of a span that has an abandoned entry until a census, though the resent copy is on two disks. `awaitsReturn` (`keep/census.go`) puts the census off for a minute from the edge's last going, so each crash starts that again.

**Fix.** While the census waits for an edge to return, the entries that never had a second disk are copied at once (`copyAbandoned` in `keep/lone.go`). That edge can't have them.

**Test.** `TestAPieceDoesNotWaitForAnEdgeThatNeverHadItsEntries`.
