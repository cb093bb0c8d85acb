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

**Two worlds.** A right clock whose sensor paused for 8 s has sent the same as one that stepped forward by 8 s, until a sample is on time. If the backlog stalls before that, its record is still due in 5 minutes.
So snapshots wait for 2 minutes at most. The record then has the samples, calls them `unverified`, and is [partial until the doubt ends](../records-in-doubt.md). The watch is `series/watch.go` ([dating](../dating.md)).

**Tests.** `TestBacklogStallsForMinutesAfterAJump` and `TestARecordIsPartialWhileARelatedBacklogStalls` play both worlds. Also `redating_test.go` in the simulation, and `series/watch_test.go`.

**A reader's verdict on the earlier argument.** That record once said `complete`, and this was held to be true in both worlds. It was not: a related stream lacked the end of its window in one of them.
Promise 4 was held to forbid a partial record that lacks nothing. But `not_checked` already made such records, and promise 12 comes first. So the argument did not end the bug.

**Left.** None of these is a case of two worlds, so all are open.

- After 10 minutes the record is complete by its own `unverified` times. Up to the gateway's return that is all that can be said, as of any slow clock. But the rest of the backlog does then part the worlds, and the farm no longer uses it.
  `TestKnownARecordOfABacklogThatStallsForLongHasItsTrueWindow` is the expected failure.
- A snapshot by hand is not held partial, and is complete by its `unverified` times. At first it was held too. Four scripts that upload some history, stop and save it by hand then waited 10 minutes for a record that lacked nothing. It has no expected failure.
- Another farm's share can be complete in such a doubt, and is then revised. Only an alert's own farm can mark it.
  `TestKnownAnotherFarmsStalledBacklogKeepsARecordPartial` is the expected failure.
- A partial revision whose window has the step lists that as an open `source_silent`, though the farm has those samples at later times. `not_dated` would be true in both worlds.
  `TestKnownAStalledBacklogsJumpIsNotCalledSilence` is the expected failure.
