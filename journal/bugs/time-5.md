# time-5: a fast clock behind an equal delay passes for a right one

**Found by** a sweep of the seeds that draw wrong clocks: 71003221, 71003214 and 71004370.

**It shows** thus. A gateway that flushes every 5 s is 5 s fast. A sample that waits for the whole flush arrives at its own stamp. It is dated 5 s late, and it and its alert are `as_sent`.
That happens to a change from a gateway with no periodic samples, and to the last periodic samples before the clock is put right.

**Cause.** A timing goes by a sample's own offset and arrival. With no earlier evidence, as in 71004370, this is the input of a right clock, which must have no mark. In the other two the farm had measured the error before.

**State.** Open. Dating could give such samples its doubtful offset while the last evidence says that the clock is fast. That has not been tried.

**Test.** Seed 71003221, an expected failure.
