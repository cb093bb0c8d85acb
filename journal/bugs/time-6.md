# time-6: about 1 in 50 seeds with wrong clocks still fails

**Found by** sweeps of the seeds from 71,003,000 and 71,004,000 on. Besides [time-5](time-5.md), [seed-71004249](seed-71004249.md) and [clock-8](clock-8.md):

| Seeds | What fails | Likely cause, not confirmed |
|---|---|---|
| 71004124 | An alert is missed. A clock steps back 60 s at a reboot, just before a blackout of 150 s | Part of the backlog keeps its stamps, over the earlier run |
| 71004038 | A partial record's rolling mean is 103.62 where the samples kept give 103.57 | It has no revision after a step back of 5 s has moved its causes |
| 71003327 | A complete record has no sample in the first step of its window, at a step back | The new offset is a millisecond too large, and nothing is lost |
| 71004127 | A lone switch's first change is 12 s late, and marked, though a later one proves more | The checker asked for more than is promised, and is [mended](loose-checks.md) |
| 71004541, 71004745 | The check refuses an earlier revision's `not_arrived` | It is true: see [seed-71003208](seed-71003208.md) |
| 71003172, 71004019, 71004047, 71004310 | An alert is up to 9 s later than is due | Its samples wait to be moved |
| 71003074, 71003260, 71004052, 71004234, 71004584 | A value is `unsure` from under 0.2 s before its farm's blackout | A farm knows only its last write. The checker now has [that bound](loose-checks.md) |

**State.** Open.

**Test.** Seeds 71004124 and 71004038, expected failures.
