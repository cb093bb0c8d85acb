# seed-23005360: a steady loss of a third of a sensor's samples is listed wrongly, or not at all

**Found by** a sweep of the simulation. A gateway with no times went round three edges, of which one was down.

**It showed** as `source_silent` for 1.4 s in which the record had ten samples. A test of the cause then showed worse: with exactly a third lost, a record was complete.

**Cause.** A piece's summary joins spacings of up to 1.5 times their median. When half of them span two steps, so does the median, and the losses were summed up as jitter.
A stretch whose mean spacing was over 1.5 steps was then listed whole, and any other not at all. The farm's own gaps hid this for timed samples that a whole kind had lost.

**Fix.** If a fifth of the spacings are about half the median or less, the summary goes by those (`unbrokenSpacing`, in `snapshot/assemble/stretch.go`). Such a piece's summary is larger. Those that are already stored stay as they are.

**Test.** `TestEachOfManyLossesIsListedByItself`. The seed passes.
