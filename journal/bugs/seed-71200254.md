# seed-71200254: a record blames a source for samples that wait to be moved

**Found by** the [narrowed checks](loose-checks.md).

**It shows** thus. A field clock steps back 40 s in an outage. Its gateway sends that backlog, and is cut off again for 70 s before the second run has shown its pace.
Meanwhile a revision lists the run's true times as `source_silent`, open, though the farm has those samples under their stamps. A later revision is right.

**Likely cause.** Snapshots wait for dates only for a minute after a doubted source last sent. The gap's words now say that the clock may have stepped, but its reason is still that of a silence.

**State.** Open.

**Test.** Seed 71200254, an expected failure. Two stories of one turbine did not show it.
