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
| 9275, 11968 | Two offsets fit | `unverified`, as in [clock-8](clock-8.md) |
| 10799, 12430 | The input is that of a delay, or of a right clock | The test asked too much. See [time-5](time-5.md) |

The simulation's seed 71200103 also kept a sample twice. A Sparkplug birth stated it just after a step back, and its stamp followed on from the old run. The next message had it in the new one.
A sample that comes alone, just ahead of a message that has it, now goes with that message (`TestASampleThatIsSentAheadOfItsSecondRunCountsOnce`).

Two more of its seeds had short runs. In 62003081 a clock stepped back 9 s after a reboot, before it was live, and its two runs were merged. A run that came on time now counts as a live one does.
In 71303022 a few samples of a clock that was put right kept its offset, since the fast run, dated late by its delay, left them no room. Up to 2 s of that is now allowed for.

**Left.** The first 21,000 seeds pass. Two further sets of as many had 7 and 3 failures, each before it was used for mending. Five remain, each with a step back.
In 1000366, 1005181 and 1020104 samples beside a gap get the wrong side's offset, and are marked or late. In 2007725 a resend arrives at its own stamp, just as its clock is put right, and one sample is kept twice, with no mark.
In 2009933 a clock steps twice in one shuffled backlog. The middle run is dated an hour early, and one message of it 15 s late, with no mark.
