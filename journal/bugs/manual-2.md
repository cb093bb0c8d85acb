# manual-2: an HQ whose disk stays full comes back from one restart only

**Found by** an independent test of the manual's claims. It is what is left of [admin-3](admin-3.md).

**It showed** when something else took the room that the ballast had freed, and HQ was restarted again. It ended with "no space left on device". Nothing is lost.

**Cause.** The whole ballast goes at the first start, and is made again only once the reserve is free too.

**State.** Open. No change of the code was tried. Taking the room back straight after the start was weighed: it is also the room in which retention and deletions then work, so that would harm the commoner case of a disk that is filled once.
Whatever is left for them, the other writer takes, so keeping part would only allow a restart or two more. The manual and the changelog now say one start.

**Test.** `known/cases/full_hq_starts_only_once.py`, an expected failure.
