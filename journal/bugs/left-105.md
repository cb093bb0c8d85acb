# left-105: a retirement left samples on one disk

**Found by** reading the journal's open limits, and then a run on real processes.

**It showed** when another edge lost its disk as `fleet retire` returned. 220 of 1,576 acknowledged samples were `copies_lost`, though the retired edge still ran.

**Cause.** The edge was removed first, and the others copied afterwards.

**Fix.** An edge that works hands over first (`edge/keep/handover.go`). It walks its log until two others have each entry, and then keeps up with its new ones. The request removes it once that is within 5 s of the present, and then waits for the census to copy those seconds. `fleet retire` asks until it is done.

**Test.** `TestAnEdgeLeavesOnlyOnceTwoOthersHaveItsEntries` in `internal/edge/keep`.

**Cost.** Retiring or replacing an edge that works takes a minute or two for each GB of its log. Every edge of the farm must run this release.

**Not chosen.** Taking its work away first would stop new entries, but an edge without work counts as down, and is not read. The handover is four times as fast as a census instead, since a full-size edge logs about as fast as a census copies.
