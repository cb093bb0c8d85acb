# peers-2: A passing refusal splits a block for good

**Found by** an independent test of the product against other makers' programs.

- **What happens.** After 3 s of exception 2, 60 registers are read one by one for as long as the connection lasts. At 10 ms a request, under 1,000 of 6,000 samples are taken. The connections show no warning. Both edges split, so the standby does no better.
- **Cause.** The same `pollDue`: `halves` replaces the block, and nothing joins it again.
- **Right.** Try the whole block again once all its parts answer.

**Open.** No fix is in force.
