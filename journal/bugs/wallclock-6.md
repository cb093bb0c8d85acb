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

**A second fix** replaced the first, which still followed an error of up to 5 s, and any in a farm of two. The primary now does set the fast arrival back, to the farm's time, if it is over 250 ms ahead of that.
It goes no further back than its own samples' times. So a farm's time that is too early, as on waking, makes no right clock look fast, which was the reason against this. Where the edges are evenly split, the earlier clock counts.

**Cost.** While one edge of two has a slow clock, a twin's backlog may be heard at its own times.

**Its tests.** The test above had an error of 2 s followed, which is the bug. It now wants each arrival in order, kept if it is near the present, and set back if not. `TestTheTimeOfAFarmOfTwoIsTheEarlier` is new. The second fix was not played on real processes.
