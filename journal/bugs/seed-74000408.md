# seed-74000408: an edge that has lost the lead and its successor send the same samples

**Found by** a sweep of the simulation.

**How it shows.** A leader is starved or frozen, and another is elected. Each has a connection, to different machines of headquarters. Some seconds of samples cross twice. No record is the worse for it.

- In 74000408 the old leader's pieces were saved 0.1 s after the new one had been told what headquarters has. That one sent them again 5 s later.
- In 71320499 the old leader woke, and sent a piece that the new one had had acknowledged 0.4 s before.
- In 78000073 (`-order 1`, at a63d38b0) the old leader sent a piece 0.8 s after the new one had connected, and had it acknowledged. The new one sent it again 14 s later. Its Sparkplug bridges had no part in that.

**Open.** Neither sender had seen an acknowledgement. Three ways were weighed on paper.

- A leader that confirms its lead before each piece puts the ledger on the path of every window's end, and can still be frozen just after.
- A new leader that asks before it sends anything adds a round trip to each picture in a failover.
- Headquarters could withhold its acknowledgement from the older connection. The same bytes would cross, so only the check would gain.

**Test.** Seed 24900064 is expected to fail. It and 260088 showed the same.

Seeds 74600286, 74600634, 74600731 and 1000028 also sent samples again on about 835b3df5. None was traced, so they may have other causes. Only 74600634 fails on 6faf387b.
