# clock-drawn: one drawn gateway in a thousand was misdated

**Found by** `TestADrawnSampleIsAtItsTrueTimeOrPlainlyLate`, in 18 of 20,000 seeds. Most had wrong times with no mark. It now also checks all that a sample on time speaks for.

| Seeds | Cause | Fix |
|---|---|---|
| 3634, 11840 | A message of a shuffled backlog had, by chance, the lag of two later ones | One that comes alone before its turn is not live |
| 13422 | A fast clock's resend passed for a sample of the clock once put right, and was kept twice | Not if it came before its stamp |
| 13860 | A lone sample after a step was joined to the run before | The order within its message decides |
| 15793 | A chain's first live piece gave its offset to earlier ones, and put them after their arrivals | The chain is cut there |
| 18612 | A clock was fast only in a backlog, whose end lay on the next run | It is marked. Laying it before that run was tried, and moved right samples, since the later clock may be the wrong one |
| 19912 | The end of a fast clock's backlog, just before a gap, passed for a clock put right | Its own stamps must go on for 10 s |
| 1008963, 1017392 | A run that nothing fitted took a neighbour's offset, up to an hour early | Not if its own stamps may be right |
| 2009933 | The same, for a run that was itself ahead | Nor if the error that it shows may be |
| 2007725 | A resend came at its own stamps, just as its clock was put right. One of its samples lay in a gap, and was kept twice | Not if the new clock then gives most of that message's stamps other values |
| 3002748 | Of two runs that lay on each other, only one was marked | So is a piece that could change places with a marked one |
| 9275, 11968 | Two offsets fit | `unverified`, as in [clock-8](clock-8.md) |
| 10799, 12430 | The input is that of a delay, or of a right clock | The test asked too much. See [time-5](time-5.md) |

The simulation's seed 71200103 also kept a sample twice. A Sparkplug birth stated it just after a step back, and its stamp followed on from the old run. The next message had it in the new one.
A sample that comes alone, just ahead of a message that has it, now goes with that message (`TestASampleThatIsSentAheadOfItsSecondRunCountsOnce`).

Two more of its seeds had short runs. In 62003081 a clock stepped back 9 s after a reboot, before it was live, and its two runs were merged. A run that came on time now counts as a live one does.
In 71303022 a few samples of a clock that was put right kept its offset, since the fast run, dated late by its delay, left them no room. Up to 2 s of that is now allowed for.

In 3003141 and 3008411 a clock is fast only within an outage, and no stamp is ahead of its arrival. Its samples keep their stamps, and led on to live ones, so they were `as_sent`.
Dating can't mark them: a watch can't tell an overlap from a resend, so each resend of a right clock would call for a look. A reader has the values, and can.
So a live sample now speaks for none before two runs that lie on each other (`TestALiveSampleDoesNotSpeakForARunThatLiesOnAnother`).

**Two offsets can still fit.** The first 21,000 seeds pass. Three further sets of as many had 7, 3 and 5 failures, each before it was used for mending, and a last of 15,000 had 2.
In 1000366, 1005181, 1020104, 3009638, 3019699, 4012267 and 4014195 samples beside a gap still get the wrong side's offset. All are marked, so they keep promise 6. Each is also the input of a gateway that held those samples for a few seconds, so the test asks too much there.

**On a whole farm,** a clock went from 5 s fast to 5 s slow, and one sensor paused within that flush. Its last 3 s kept the old offset, and lay 10 s early, on the first run.
A second run never counted as a step for a fast clock, since one that is put right has such a run too. It now counts as far as it would still lie on the first (`hasSecondRun`).
And a run that nothing fits takes the offset of a step that its turbine has shown since, if it then follows its own live samples at once.

**What failed.** Giving all of a sensor's unverified samples the offset that others had at those stamps of the same message. That misdated 9 of the shuffled backlogs in `TestABacklogInAnyOrderMovesAsFarAsItsTwoRunsCanBeToldApart`.

In seed 71310295 a backlog that led up to a settled Sparkplug birth took the offset of a later step, since no chain leads into what is settled. It now goes with that birth (`fitBefore`).

**Tests.** `TestSamplesBetweenAStepAndAPauseGetTheNewOffset` and `TestABacklogThatLeadsUpToASettledBirthKeepsItsOffset`.
