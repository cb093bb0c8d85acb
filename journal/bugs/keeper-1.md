# keeper-1: a lone HQ whose disk was filled to the last byte paged nobody

**Found by** an independent test of the operator's tools.

**How it showed.** Another program filled the disk. HQ dropped its farms, and sent no `link_lost`. Revoking a token gave 503.

**Cause.** A message is written to the ledger before it is sent, and the ledger's log had no room. The ballast was given up only at a start.

**A first fix** gave the ballast up as soon as the disk was full. The finder's script fills it three times, as a runaway program would, and so took that room too.

**Fix.** The log keeps 4 to 8 MB allocated beyond its end, which nothing else can take. The ballast goes only once the log can't be written. That costs 8 MB of disk, and one `fallocate` for each 4 MB.

**Tests.** `TestTheLogGoesOnForHalfOfItsSpareAfterTheDiskHasFilled` and `TestARunningMachineMakesRoomWhenItsLogCannotBeWritten`. The script passes on real processes, less its look at the ballast's size.
