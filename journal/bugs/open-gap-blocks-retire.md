# open-gap-blocks-retire: one dead sensor kept `fleet retire` from working

**Found by** an independent test of the guards on edges.

**It showed** as a refusal that named 349 B still to send, and advised `--lose-data`, which now also waives the census.

**Cause.** The command refused on any backlog, and a gap that is still open counts as one.

**Fix.** That check has gone. The farm's own guard knows whether another disk has what unsent snapshots need.

**Test.** None of its own. `TestAnEdgeWithTheOnlyCopyIsNotRetired` covers the guard that remains.
