# seed-71200254: a record blames a source for samples that wait to be moved

**Found by** the [narrowed checks](loose-checks.md).

**It shows** thus. A field clock steps back 40 s in an outage. Its gateway sends that backlog, and is cut off again for 70 s before the second run has shown its pace.
Meanwhile a revision lists the run's true times as `source_silent`, open, though the farm has those samples under their stamps. A later revision is right.

**Cause.** Snapshots wait for dates only for a minute after a doubted source last sent. After that, a piece took no account of the doubt.

**Fix.** A longer wait would only move the fault. The ledger keeps a doubt that has run out, now also for kinds that no rule reads.
While its samples lie over times that their source had reached, a gap to which they may move is `not_dated` (`edge/source/wentback.go`).
It was first called `not_arrived`. That was false where a right clock's backlog came out of order, and its gateway then died (71003214). The farm can't tell the two apart, so the new words allow for both.

**State.** Mended. The seed's alerts still wait out the second outage, which is [clock-11](clock-11.md).

**Test.** `TestASourceWhoseTimesWentBackIsNotCalledSilent`.
