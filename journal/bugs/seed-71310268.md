# seed-71310268: a gateway that is always behind has samples moved from before its step

**Found by** a sweep of the simulation.

**How it showed.** On slow disks, a gateway that sends in no order is seconds behind. Its clock stepped back 5 s as an outage began. A sample from 4 s before the step ended up in a span that a first record had called silent. Other partial records did not declare a second of two runs.

**Cause.** The step was measured as 2.5 s. The last flush before the outage was only partly settled, and no chain may lead into a settled piece. So one that ended just before such a piece went on into the second run.
The lag of its first, old pieces then bounded the offset, and so small an offset let samples that had come on time change sides. Where that chain had been live, it hid the step altogether.

**Fix.** A piece that leads up to a settled one of the same flush links to nothing across a gap, and any other link from it is weak. What precedes that link bounds no offset (`edge/dating/chain.go`).

**Test.** `TestSettledSamplesDoNotBoundALaterStepBack`.
