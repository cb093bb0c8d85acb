# wallclock-6: one edge's fast clock makes its twin gateways silent

**Found by** an independent test of the fixes to clocks. It is older than those, and [wallclock-3](wallclock-3.md)'s fix missed it.

**How it showed.** Four `--twin` gateways each sent to two edges of three. One of those was set a minute or 8 s ahead, for 20 s. The other leg went on working, yet `silent for 8s` rang, and was confirmed.

**Cause.** For 1.5 s after the step, the fast edge stamps arrivals in the future. A primary has each first copy arrive no earlier than the one before it (`keepInOrder`). So it handed that arrival on to all that followed, from either leg, and nothing was heard until then.

**Fix.** As it logs a first copy, the primary holds its arrival against the time of most edges (`Mesh.FarmTime`). One that is over 5 s ahead, the limit for an edge's clock, is not followed.

**Wrong guesses.**

- To bound arrivals by the primary's own clock. The primary may be the fast edge.
- To judge an arrival when the next sample comes. That passed the finder's story, but a slower sensor would follow an arrival that had by then come within the limit.
- That the 8 s case had a second cause, since its alert lasted 18 s. That fits 8 s of silence and the 10 s that an alert takes to clear.

**Not chosen.** To set the fast arrival itself back. An edge that wakes from a freeze seems ahead, and would make right clocks look fast. With this fix, such an edge only leaves some arrivals as they were stamped.

**Tests.** `TestATwinsArrivalsAreKeptInOrderButDoNotFollowAFastEdge` fails without the fix. `TestTheFarmsTimeDoesNotStepWithOneEdgesClock` is for a primary that is the wrong one. On real processes, the finder's story fails without the fix and passes with it, with a minute and with 8 s. A limit that was passed just after the step rang once for each turbine, at its right time.

**What is left,** by reading. First copies that the fast edge takes in those 1.5 s keep their late arrivals. An error of up to 5 s is still followed, so a shorter `silent` can ring. In a farm of two edges, a primary that is itself the fast one has nothing to outvote it.

`TestKnownATwinsArrivalsFollowNoEdgeThatIsSecondsAhead` shows what is left, as an expected failure.
