# trace-3: After a clear by hand, a slow clock hides the next fault, unmarked

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** A field clock is 60 s slow. A rule with `clear manually` rings, and a person clears the alert. A second overheat begins 15 s later.
- **Expected.** A second alert, or `predated` in coverage.
- **Got.** No alert in the next 70 s, by when the samples had passed the clear. Coverage lists no span. By the code, the blind time is the clock's error, so up to 10 minutes after each clear.
- **Repeats.** 2 of 2. The control passed 2 of 2.
- **Cause.** `internal/edge/state/people.go`, `clearByHand`, dates the clear by the farm's clock. `internal/edge/flow/given.go`, `believe`, applies it at that time of the samples. The second fault is dated before it, and so joins the cleared episode. `predated.go` marks this for a rule's start, but not for a clear.
- **Elsewhere.** By the code, under any rule a fault that lasts rings again only after the clock's error, not by the next tick.

**Open.** Mended on branch w-values, which missed the deadline.
