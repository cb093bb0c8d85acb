# K11: re-dating a fast clock's backlog withdraws confirmed alerts

**Found by** the simulation, and shown on real processes by an independent check of clients' records.

**Cause.** A backlog from a clock that was not yet known to be fast was judged at its own times, and confirmed. A later sample proved the clock fast, and the backlog moved (`edge/source/redate.go`).

**Fix.** A source stage follows each sensor for the three things after which its samples can move (`series/course.go`): a jump in its times, a change of its offset, and a fast clock's samples that begin to come late.
It tells the ledger before any alert on them can be confirmed. Those alerts are provisional, and name the span in `without`. Snapshots take nothing of that turbine meanwhile.
The wait ends when the sensor has kept pace with no move due, when other samples fill the jump, or when a sample is on time again. If that never comes, the alert is confirmed after a minute, and keeps its `without`.
The watch and the correction share their tests of a jump and of keeping pace. Kinds that no rule reads have one watch for the turbine, which holds only snapshots.

| Also weighed | Why not |
|---|---|
| Every backlog is provisional until its end | One with no jump is never moved, and most have none |
| A hole over unproved samples, and an entry that takes it back | Each backlog would be judged twice, and cross the link twice |
| Judge nothing until the backlog ends | Its alerts would be late by that time |

**Wrong guesses.** The first watch went by a group's entries, with limits of its own: a pause of 3.5 s, and 3 s of pace. The correction moves more than that: after a step of 2.5 s, beside another gateway's sensor of the same kind, after 9 s of pace, and after a step back.
A flush that comes newest first begins with a jump, so such a gateway was never proved (seed 1500076). The second watch made that mistake again after a real gap (seed 1901250). A proof now settles the jumps before it, whatever follows.
A snapshot that waited first told headquarters nothing, so a revision went on blaming a source whose samples the farm had (seed 1901031, of the field kinds). It now says `not_arrived`.

**Cost.** After a field sensor's gap of over a second more than 1.5 steps, its kind's alerts are provisional for 10 to 15 s more than its backlog takes. That turbine's snapshots wait 5 s, or as long as the alerts after a backlog or a change of offset.

**Two worlds.** A right clock that lost 30 s and then died has sent the same as a fast one that will return, and its record is due in 5 minutes. So a record waits for 2 minutes at most, and then calls those samples `unverified`. A revision contradicts nothing.
The watch is now `series/watch.go` ([dating](../dating.md)).

**Tests.** `TestBacklogStallsForMinutesAfterAJump` plays both. Also `redating_test.go` in the simulation, and `series/watch_test.go`.

**Left.** In the fast clock's world that record is complete by its own times, and lacks the samples of its true window's end, which the gateway still has.
`TestKnownARecordOfAStalledBacklogIsCompleteOnlyWithItsTrueWindow` is an expected failure.

The two worlds are a right clock whose sensor paused for 8 s, and one that stepped forward by 8 s. Both backlogs stall before any sample is on time, with the same stamps, values and arrivals.
No setting parts them: that a clock is kept right says nothing of whether it has just stepped.

| The farm says | With a right clock | With a fast one |
|---|---|---|
| The alert's and the samples' times are `unverified` | True | True |
| The alert is provisional, and then confirmed with that span in `without` | True | True |
| The record has every sample from 30 s before the triggering sample to 30 s after, by those times | True | True. If the window lies after the step, those are the very samples of the true fault's window |
| If it named a span as missing | False | True of the withdrawn alert's window only |

The record could instead be partial, with nothing listed as missing, until the doubt lapses after 10 minutes. That is true in both worlds too, and it was not built.
It needs the ledger to hold such alerts as `Checking`, and a new reason. It would leave a right clock's record partial at its deadline though all its samples had come, which promise 4 forbids.
