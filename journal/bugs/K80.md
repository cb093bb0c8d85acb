# K80: the tests of real clusters fail on starved cores

Found by running the long exam on saturated cores, where 50 of 115 runs failed. It was repeated with ten exams on three busy cores, where all of the first nine to end failed, and their records were read.

| What the checker said | Cause |
|---|---|
| Too many bytes crossed the link | Not traced byte by byte. The logs show leaders changing and the link being dialled again, which each cost a probe and a resend that the checker allows only for a fault that it knows of |
| A `silent` alert was 0.2 to 0.7 s after the expected one | Silence goes by when samples arrived, and the checker by their own times. In the run that was read, the gateways were about a second behind |
| A `silent` alert was invented | In both runs that were read, the gateway had no acknowledgement past the start of the silence until after the alert's time |
| An alert was on no feed, and a `stuck` alert was missed | Sending the history took over 40 s, so the rule fired before the feeds were opened. Headquarters had the alert |
| `edges_away` was given as a reason | Not read |
| A scenario had no count of goroutines | The launcher gave each node 200 ms to answer. It now reads each node on its own, and gives it 5 s |

No wrong answer of the product's was found. Starvation is a fault that the checker is not told of, and its limits are unchanged.
CI now runs these packages before the others, and not beside the simulation's stories, which take every core for minutes. That costs about three minutes.

**Not taken.** The checker could allow for the gateways' logged lag. That would loosen it in every scenario with a fault, where the lag is long.

Five tests of `internal/hq` run in real time, and were parallel to its tests in virtual time, with which they share one thread under the race detector.
Their stand-in for a farm does not dial again, so they failed 10 of 100 runs when the process was stopped at random. They now run first and alone. A long stall of the whole process still fails them.
