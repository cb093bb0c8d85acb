# link-6: after a lost route, the farm waited up to 20 s to dial

**Found by** an independent test between farm and headquarters.

**It showed** as a record 312.5 s after the route's return.

**Cause.** Any error but silence counted as a refusal, and doubled the pause, though a dial with no route costs the link nothing.

**Fix.** A failed dial is tried again after 0.1 s, within the hellos' turns ([link-1](link-1.md)). The pause reaches 20 s only if headquarters refuses the certificate or version, and 4 s after connections that it soon ends.

**Test.** `TestALostRouteEarnsNoPause`.
