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

**Four later cases,** each fixed ([records in doubt](../records-in-doubt.md)). A backlog has *leapt* if its sensor had been on time, its stamps then broke off and went on later, and it has yet to reach the present.

| Case | Now | Test |
|---|---|---|
| A stall of over 10 minutes | A doubt and its look span the stall, so the backlog's end moves its start. If it has leapt, records are partial until then, or for ever | `TestARecordOfABacklogThatStallsForLongHasItsTrueWindow`, `TestARecordStaysPartialIfItsBacklogNeverEnds` |
| A snapshot by hand | Partial too, if the backlog has leapt | `TestASnapshotByHandIsPartialWhileABacklogThatLeaptStalls` |
| Another farm's share | That farm's answer to the cut lists its doubts | `TestAnotherFarmsStalledBacklogKeepsARecordPartial` |
| The leap was `source_silent` | It is an open `not_dated` | `TestAStalledBacklogsLeapIsNotCalledSilence` |

Seeds from 911,000,000 on draw such stalls. Seed 911000007 showed that the leap became final with age, and then kept that reason.

**Two worlds: a backlog that has not leapt.** A sensor that was never on time sends some old samples, and stops. It may be a site that has uploaded history, a slow clock, or a fast clock's backlog that has stalled.
The farm has the same stamps and arrivals in all three. In the first two nothing more need ever come, and no declaration gives a clock's error. So a wait would end only by a timeout, and make each upload partial for ever.
The record has every sample that is dated in its window, and calls those times `unverified`, which is documented to allow a slow clock and, in a backlog, a fast one. That is true in all three, and is just what promise 6 and the row for a slow clock say.
It differs from the earlier argument in what the farm has seen. There, a live source's stamps had leapt, which is the very mark of a step, and a live source is expected back. Here there is no mark, and no earlier time to compare with.
A snapshot by hand is complete at once, and an alert's record 10 minutes after the last message. If the rest does come within a day, it moves the samples, and the records get a revision.

**Limits that stay.** In each, the samples keep their `unverified` times, and a record becomes complete once the source is live.

- The log has dropped the backlog's start, within its budgets, before the end comes.
- A fourth stall of a backlog that has not leapt gets no more time, since a source that uploads now and then is never live. Nor does one that has not leapt and takes over 10 minutes, or that has gained under 10 s on the clock in that time.
- A look spanned over 24 minutes only if the backlog's own kinds had brought under 8 MiB in the time beyond that. That is mended: see the end.

**A reader's verdict.** The four cases are ended. The worlds of a backlog that has not leapt hold, as for any slow clock.
But in the last three limits the backlog's end parts the worlds, so they are **open**. With five stalls, a leapt backlog's record became complete 8 s off. That cap is gone (`TestABacklogThatLeaptIsDatedHoweverOftenItStalls`).
The rest is by reading. A stall of 30 minutes beside a live gateway came out right, even with a bound of 8 KiB. So did a backlog that short outages held up until the 14th minute.

**Two gateways of one kind** did show, and that is fixed. The live one's samples passed for the end of the other's stalled backlog. And of a kind that no rule reads, only the first sensor was watched, so the other gateway was never doubted.
A doubt now names the sensor that was heard longest ago, and ends only once that one is heard, on whichever edge. A sensor that comes apart from its kind's first is watched too (`series/apart.go`).
`TestABacklogStaysInDoubtThoughAnotherGatewayOfItsKindIsLive` failed in all 8 of its cases. It goes by the ledger's doubts, since the simulation gives each kind one gateway.

**A stall beside a busy gateway** showed too, at 28 minutes. A look now leaves out the kinds that were live meanwhile (`TestABacklogsEndDatesItsStartBesideABusyGateway`).

**A slow backlog** also showed: one that took 15 or 30 minutes with no stall left 80 samples 8 s off. One that has leapt now stays in doubt for as long as it gains on the clock (`TestABacklogsEndDatesItsStartHoweverSlowlyItComes`).

**A long, heavy backlog** showed at the first try: 30 minutes, with 8 MiB in its middle. A look that can't hold its span went forward in steps of 12 minutes, each of which settled before the end could speak for it.
While the watch kept asking, it also began at the first step again each time, and never came to the end.

If the turbine has a fast clock, such a look now goes backwards (`source/backwards.go`). Each step reads 20 s of the one before, whose samples count as live and keep their offsets (`Terms.Dated`). The backlog before a step's start doesn't count as settled.
Memory is still one step's. `TestABacklogsEndDatesItsStartHoweverMuchItBrings` failed before.

| What failed | Now |
|---|---|
| Steps were counted from the present, so their bounds slid, and each look moved an entry | They are counted from the look's start |
| A backlog proves its clock faster and faster as it ends. All of it moved three times | Earlier steps wait until the last is settled, or the clock has stood for 35 s |
| Each later look read all of it again | It stops at the first step whose start has not moved |

**Cost.** Snapshots of that turbine wait until all steps have moved. That was not timed at full size, nor tried on real processes.

The limit is gone from the promises.

**Left, by reading.** A stall that covers a whole step leaves the samples before it `unverified`, if the rest brings over 8 MiB. A step back in such a span, beside a fast clock, is dated by its own 12 minutes alone.
