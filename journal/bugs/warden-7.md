# warden-7: a huge budget turned negative

An independent test of the operator's tools found it. `hold_mb` and `outbox_mb` of 9999999999999 made a snapshot lose its data.

**Cause.** Megabytes were turned into bytes with no check.

**Fix.** An exabyte stands for any more. A refusal would have kept an edge from starting with a file or a version that it already has.

**Test.** `TestAHugeBudgetIsNoLimit`.

**Cost.** None.
