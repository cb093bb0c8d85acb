# seed-71700199: a complete record has two runs of samples, and doesn't declare that

**Found by** a sweep of the simulation. It fails on 0.5.0 too.

**How it shows.** A clock steps back 60 s in a blackout, and its Sparkplug backlog comes in no order. Some samples of the stamps that came twice are on the wrong side of the step for 1.8 s, and the record lists no restart there.

**Cause.** The check, and not the farm. The record has one sample for each time, and some have changed places with their twins and are `unverified`, as in [clock-8](clock-8.md).
The check allowed that only if both had come late. But the second run's were the backlog's newest, and came within 3 s of being taken, shuffled with the rest.

**Change.** `tookItsTwinsPlace` also takes a prompt sample, if its gateway sends backlogs in any order, and its twin was late and was sent no sooner than 2 s before it was taken. Exchanging their values then gives the same stamps and arrivals.
The record must still have one sample for each time, and mark each that is wrong.

**A reader's verdict: ended.** The check is looser, but only where the farm can't order the two, and as strict as promise 6: an unmarked sample fails before this is asked.
