# loose-checks: the simulation excused more on wrong clocks than the promises do

**Found by** an independent reading of the checks that came with judging by true times.

**How they were sorted.** 450 seeds from 71,200,000 on were played, and each last audit was repeated with one excuse off at a time. So each new violation named its excuse. The counts are of seeds.

| Excuse | Seeds | Whose fault | The check now |
|---|---|---|---|
| 18 s and two flushes after a step back | 10 | The engine is late: [clock-11](clock-11.md) | Has none, nor 3 s for any wrong clock |
| Any time, value and end for an episode from before its rule | 3 | The engine said nothing of samples dated before a rule: [time-4](time-4.md) | Judges that key afresh from the rule's start, exactly. An alert of the true times may be missing only where the coverage has `predated` |
| Any revision of a complete record with an unverified stream | 0 | | Wants a sample that the revision called `unverified` to have moved, on evidence that came after it. A complete revision may lack no other sample that could be foreseen |
| A lone switch's wrong time with no mark | 3 | Two worlds: [time-5](time-5.md) | Allows it only if it was sent at its own stamp, and nothing had shown its clock fast |
| Spans declared deaf or lost | Not counted | Neither excused a missed alert, but a lost disk's could be of any length | Bounds both ends of each |
| A lone switch's marked change at any earlier time | 0 | | Allows only an offset that its clock once needed |
| Complete, then partial, if any sensor ever had two runs there | 1 | The checker's: a real second run is declared | Wants that record to declare an overlap of its own streams |
| `source_restarted` for an overlap that has gone | 2 | The checker's: those revisions had both runs | Finds the overlap in that revision's own samples, and wants their wrong times marked |
| A withdrawal or revision beside an overlap that has gone | 1 | The engine is wrong | Wants a late sample that lies over another for good. One that is stamped in a saved window may also add a revision |
| No contiguity where runs crowd | 1 | The checker's: a restart that takes no time is listed with an empty span | Wants it everywhere |
| Samples that vanish, and false interim reasons, after any clock event | 2 | The engine is wrong, where the sample's last time is in the window too | Lets a sample go only if it has left the window for good. No source is blamed for a sample that the farm held |
| Any reason for a switch within a leap | 3 | Two worlds: a slow clock that is put right, and a delay that ends in a silence. An open gap's words now allow for both | Allows only `source_silent`, where the offsets show no step |
| An empty end beside a noted step | 3 | The checker's: nothing is missing, and the step is declared | Allows only as much as the clock leapt and the record notes |

**A fault that they hid.** In 71200711 a clock stepped back in a blackout. Its backlog was logged before its channel had a feed, so no watch saw it. An alert on the wrong times was confirmed, and then withdrawn.
A feed's start now gives the last entry to the watch, if that came late. `TestAFeedThatBeginsAfterAStepBackIsInDoubt` fails without that. A story of the same showed it in only 1 run of 12, and was not kept.

**Another.** A complete record got a revision for each piece of a move, up to six in 6 ms. One was complete with two offsets in a stream, and lacked the 1.3 s at their seam.
A move now marks complete alerts as `Checking` too, and HQ waits for that. `TestACompleteRecordIsRevisedOnlyOnceAllLateSamplesHaveCrossed` and `TestBacklogStallsForMinutesAfterAJump` fail without it.

**Checks that asked for more than is promised.**

- A value is unsure from before a blackout, since a farm knows only its last write. The margin was one second around any fault, even of the link. Now all edges must have stopped, and the bound is a ledger's beat and its syncs.
- A lone switch's later change proves nothing of an earlier one, since the clock may have stepped between them (71004127). Nor do others prove anything of a stamp that both sides of a step back showed (71002008). Both still need their mark.
- A sample of a second run with the same stamp and value as one of the first is just like a resend. The oracle counted it twice (71004038).
- The oracle held a switch's changes, in farm time, against its gateway's stops, in true time (71200287).
- A window's end may be a millisecond over one step, where an estimated offset begins (71003327).
- A backlog that a blackout made may wait for its dates, as one of an outage may (71004541).

**Wrong guesses.** A complete record that turned partial (71200015) was first taken for the engine's fault.
So was a sample that seemed 20 s wrong with no mark. It was right, and the checker had taken it for its twin in a second run.

**Left.** An alert in the first backlog of a fast clock is timed from that backlog's end, since only that shows its time. A late change of a field switch excuses any number of revisions of a record, though none may lack another sample.

**State.** Mended. [seed-71200254](seed-71200254.md) and [seed-71201049](seed-71201049.md) came to light.

**Tests.** `TestChecksCatchForgeriesBesideAWrongClock` and `TestChecksBoundDeclaredSpans`.

**On real processes.** `leeway` let any alert of a rule with a silence be early or late by the worst gateway's lag, with any value. It is now only for the silence that a stop began, and goes by that gateway's own answers.
An open `seal_mismatch` could be of any length. It must now be just what was sealed, after an outage of one of its own causes.
`TestOnlyTheSilenceThatADeathBeganGoesByTheFarmsLag` and `TestASealDiffersOnlyForAllItsSpanAndBehindABacklog` have twelve forgeries that used to pass.

## A second reading

That found these, in checks that came with later fixes. All are narrowed.

| Check | Let pass | Wants now | Test |
|---|---|---|---|
| `unlessWentBack` | Any gap of a turbine as `not_dated` | Its own gateway's stamps to have gone back, to samples that could belong in the gap | `TestChecksAllowADoubtOnlyNearAStepBack` |
| `checkAmbiguous` | A span of any length | Both ends at samples of a wrong clock that were not live | The same |
| `lateAfterAStepBack` | Any lateness, by a skip, in five stories and one seed | It is gone. Three stories state when their step can first show, and the rest have the usual limit | `TestChecksBoundTheWaitForAClock` |
| `checkPredated` | A span of any length | It to begin at a late sample, and end by the rule's start | `TestChecksBoundAPredatedSpan` |
| `mayBeUnsure` | `edge_crashed` after any retirement | Only one edge to have been left | `TestChecksAllowEdgeCrashedOnlyOfAnOnlyEdge` |

**One asked for too much.** An open `value_mismatch` needs late input, which the check judged by a sample's last time. Samples that were moved after a step back are late input too, though they then seem on time (71620015).

**A fault beside them.** In some orders of 32000253, a revision called a source silent while its shuffled backlog was still coming. Snapshots waited only while a backlog gained on the clock.
They now wait while it goes back and forth too (`TestSnapshotsWaitForAShuffledBacklog`).

## A third reading

That was of each check that had been replaced or widened since. None excuses a loss, or a wrong time with no mark.
`hadLateInput` let a step back excuse a mismatch in a revision that was saved before the step was sent. It now wants the step to have come first.

These still allow more than they need to:

| Check | Allows | Why it stays |
|---|---|---|
| `clockShownAt` | An alert a minute late in `TestASlowClockIsPutRightOnSlowDisks`, and seconds after a backlog in two other stories. Promise 7 allows 1 s | The engine is that late: [clock-11](clock-11.md). No drawn story has this allowance |
| `hadLateInput` | A `value_mismatch` in an interim revision for late input anywhere in its span, also after the alert | That revision is partial and must show the other value. Narrowing it was not tried |
| `tookItsTwinsPlace` | A late sample at its late twin's earlier time. It doesn't ask whether the order of their messages could have told them apart | It needs a mark, which is all that promise 6 asks, and the alerts are still compared with those of the true times |
| `seenToStop` | The farm's own dates to decide whether a short restart on MQTT was a pause of over 3 s | `whyNotAt` checks those dates first |
