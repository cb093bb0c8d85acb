# seed-71323058: a withdrawn alert is confirmed for a moment, when a look undoes a move

**Found by** a sweep of the simulation. It fails on 62804fc7 too.

**How it shows.** A gateway sends each 5 s newest first, and its clock steps back 12 s just after an outage. Alerts at the wrong times are withdrawn once their samples have moved. Some 14 s later they are confirmed, and after 1.5 s withdrawn again.

**Cause, in part.** A look at 55.5 s moves the samples again, and the next, which reaches 9 s further back, moves them once more. Why the two disagree was not traced.

**Open.** It was found too late for an attempt. The seed is expected to fail.
