# verge-2: headquarters' memory grows while a farm that others save from is away

**Found by** an independent test at the limits.

**How it shows.** One farm's link is down, and the others raise alerts that save `from all farms`. Headquarters holds about 1.4 MiB more for each, on a small fleet, against 0.3 with all links up. No crash was seen.

**Cause.** A job keeps all its blocks' tracks while any part is awaited, for up to 30 days.

**Fix.** A block that lacks nothing drops its tracks, once each of its alerts has a record and it has had no piece for a minute (`judge/rest.go`). Its sheet is all that the next revision needs. A later piece has the tracks read again.

An alert still keeps its row, each block's list of groups, and its sheets. The memory of a real headquarters was not measured again.

**Tests.** `TestARecordThatWaitsForOneFarmKeepsLittleOfTheOthers` fails without it. `TestAPieceReachesAShareThatHasLongBeenWhole` holds the other side.
