# K17: a revision gives an untrue `cause_missing`

**Found by** a sweep of the simulation, in seeds 6000823 and 6001657. Both were played again on 0.2.0, where they fail.

| Seed | What happened on 0.2.0 |
|---|---|
| 6000823 | Its `value_mismatch` was true. The alert was wrong: it was raised 22 s after a blackout, with a value that no kept sample has |
| 6001657 | A step didn't match its seal for good, after a muted edge, a blackout and an emptied disk. One of its sources had an open silence, so headquarters guessed that those samples were on their way, and said so as a fact |

**Done.** The words now say that the step differs, and that such samples are only the likely reason.

**State.** Open. Why the step differed was not found. Samples of the half second before the blackout, which headquarters had in several pieces, are the likeliest place.
Both seeds pass in the orders 0 to 9 and 1001 to 1004, but a change to the code changes a seed's order of events, so that is no proof of a fix. Seed 6001657 later passed in the orders 1005 to 1012 too, which left nothing to trace.

**Test.** Seed 6001657 is an expected failure in `known/INDEX.txt`, and does not show today.
