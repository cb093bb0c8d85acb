# caveat-31: Fleet's backlog counts samples that the farm doesn't have, so it can stay above zero for minutes on an idle link

**Found by** an independent test of the manual's stated limits.

**Open.** Not tried: uplink's backlog() needs what the farm holds.
