# seed-71800139: a piece had samples that were moved there while their time was in doubt

**Found by** a sweep of the simulation.

**It showed** as a second revision of a complete record, with the same samples. With other timing, a revision would have had three that belong a minute later.

**Cause.** A fast clock was put right in a reboot. The taker dated its first samples near the present, so snapshots waited from there on. A look then moved them a minute back, and the next look forward again.
In between, nothing held back a piece of that earlier time.

**Fix.** A wait takes in the times to which its samples are moved. Going by the watch's own estimate would not do: a look reads other samples, and their values too.

**Test.** `TestSnapshotsWaitWhereASampleInDoubtHasBeenMovedTo`.
