# manual-2: an HQ whose disk stays full comes back from one restart only

**Found by** an independent test of the manual's claims. It is what is left of [admin-3](admin-3.md).

**It showed** when something else took the room that the ballast had freed, and HQ was restarted again. It ended with "no space left on device". Nothing is lost.

**Cause.** The whole ballast goes at the first start, and is made again only once the reserve is free too.

**Fix.** The process stays, answers every request with 503 and the reason, and starts by itself once there is room. It can't serve what it has meanwhile, since opening the index writes.

**Not taken.** Taking the ballast's room back straight after a start. It is also the room in which retention and deletions then work, and whatever is left for them, the other writer takes.

**Test.** `TestAMachineThatCannotStartOnAFullDiskSaysSoAndWaits`, in `internal/hq`.
