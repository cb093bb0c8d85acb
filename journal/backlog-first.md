# Taking the backlog in first

## The problem

After a blackout that ends in stages, a farm with little to spare had not caught up in 170 s ([stage-1](bugs/stage-1.md)). The suspect was reviews, at about nine a task.

Most runs had 21 to 27 turbines on three edges, which shared four cores with the generator. Each review, fetch, late span and move of a frontier was logged.
Their host withheld 14 to 30% of the processors, so **none of their times is a result.** Counts are exact, and shares of a profile are rough.

## Where a stuck farm's time went

With 27 turbines, from 80 to 160 s after the blackout, two edges used 2.0 cores, where three calm ones had used 1.15. About 6,000 turns of work on the past were waiting all that time.

| Work | Share |
|---|--:|
| Moving frontiers on, and what tasks did with those pushes | 22% |
| The collector | 13% |
| Watches and looks at clocks | 6% |
| The uplink's scheduler | 6% |
| Reviews and catch-ups, with their fetches | 6% |
| Applying the ledger | 2%, and 19% at full size on separate machines |

So the suspect was wrong for that time: the past had only its least share. **Live samples cost more because tasks were behind.** A channel moves on once a second only while all its readers rest, and a task that has yet to catch up can't. That took the processors for which those tasks were waiting.
Once the backlog is in, the past does take most of the time: fetches and reviews then had 27%.

## Each change

| | Change | Gain by itself | Test |
|---|---|---|---|
| 1 | A task that is catching up lets its channels gather pushes, but for a value that would hurry it (`flow/lull.go`) | Pushes of steady channels fell from 101,000 to 40,000 in about 20 s | `TestATaskThatCatchesUpDoesWithoutAllButAValueThatWouldHurryIt` |
| 2 | Switches are lulled even if their values are unsure, as all are after a blackout (`series/lull.go`) | They had taken an eighth of the edges' time. In its test, from 4% of the time lulled to over half | `TestSwitchesThatAreUnsureAreLulledToo` |
| 3 | While more of its backlog is being listed, a review that has yet to begin goes behind all other work on the past (`flow/urgency.go`) | On a full edge, 20 s or 200 s that come a second at a time are read once, with three reviews' warm-ups at most | `TestOnABusyEdgeABacklogThatTricklesInIsReadAboutOnce` |
| 4 | The ledger keeps its alerts in a line with their scopes, and looks none up by its id (`state/lineup.go`) | `BenchmarkReportOfABacklog` went from 23 to 16 ms, once each on busy cores | Each command of the ledger's tests is also applied to an edge without that line |
| 5 | While the farm is 5 s behind, an edge waits 0.1 s for each other edge before it brings a report forward | One of ten edges made 13 reports in 3 s, and now makes 5 at most | `TestEachOfTenEdgesThatAreFarBehindReportsAboutOnceASecond` |
| 6 | Gateways that send live samples first get [a chance](bugs/live-first.md), with a processor | From none of a backlog to all of it, in virtual time | `TestWorkOnThePastKeepsNoLiveFirstGatewayFromItsBacklog` |
| 7 | Leading steps read their past 30 s at a time, however short a step their task asks for (`prefix/fetch.go`) | 600 reads of the logs for ten minutes are now 24 at most. It came after all the runs below | `TestAReviewThatGoesASecondAtATimeReadsTheLogsInLongSteps` |

**Together,** in one pair of runs side by side with 21 turbines, of which the host withheld 15%. Seconds count from the blackout, and the last gateways returned at 70.

| | Before | After |
|---|--:|--:|
| The last of the backlogs came in | 120 to 130 | 90 to 100 |
| Reviews | 6,973 | 5,533 |
| Fetched, MB | 1,876 | 1,706 |
| Late spans that edges took in | 5,083 | 3,832 |
| Reports, and the doubts in them | 497, 44,000 | 426, 35,000 |
| Tasks' reviews had nearly ended | After 160 | 150 |
| **The storms' pictures were complete** | 140 | **Not by 160** |

The link set the pace of that last row, and the second run also lost some seconds of it to a change of leader. But an earlier pair had its pictures later too, on fewer cores. Work on the past and a gateway's processor both go ahead of snapshots, so it may be a real cost. It was not traced.
With 24 turbines and 30% withheld, both builds took in less than their gateways made.

## At full size

Each is one unchecked run on ten separate edges of two cores, of which the edge's own process got about 1.2. A calm one used 0.45. Seconds count from the story's start, and the last gateways returned at 132.

| Changes | Gateways that send live samples first | Applying the ledger | The storms' pictures |
|---|---|--:|---|
| 1, and 6 with no processor | None of 31 had sent any of its backlog at 225 | 20% | |
| 1 to 6, and no slow edge's work is moved while the others are full | All had caught up at 310 | 12% | Open at 350 |

By 510 the edges were down to 0.7 cores, and the link was full. The last held alert came 360 s after the return, where the goal is 15 s, and rules across turbines were the last work. So the farm comes back, slowly.
At 320 s fetches had 23% of the edges' time, and half of the logs' reading was of parts that are read for each kind, or whole and soon forgotten (`log/warm.go`). One edge peaked at 2,460 MiB, so that cache was not made larger.

One small run was checked, on two crowded cores. All 850 pictures were complete, and its 71 violations were all lateness.

## Costs

- On a full edge, an alert in the middle of a slow backlog may wait for that backlog's end, unless its values lie outside a limit.
- On ten edges that are far behind, an alert whose input came late is confirmed up to 1 s after that, in place of 0.25 s.

## What failed, and wrong guesses

- **Two runs side by side were unfair.** Three edges were dealt four cores, so the two that survived shared theirs in one run and not in the other. Later pairs left edges unpinned.
- **A higher setting for the collector** would save about 8%. It was not built, since an edge already peaks near its 2.5 GiB.
- **That an alert at a backlog's end has each review read that far.** The count was the same wherever the alert lay. It was the rule of silence, below.
- **A lower class for reviews that can wait** was not built. Every class has a least share, so they would have begun sooner.

## What stands in the way

- **An edge with time to spare still reviews each second's part of a backlog,** with its warm-up on both sides. In virtual time, where all edges have that, a sample is decoded about 150 times, against 5 behind a parked frontier (`TestKnownABlackoutsBacklogIsJudgedAboutOnce`). On real edges a task's rest bounds that, but it goes ahead of snapshots.
- **Most of that count is one rule of silence.** A new owner can't tell which holes its predecessor took for the farm's own, so no part of an older backlog spares it. And a late span that reaches beyond the front is reviewed again each time that the front moves. Each such review reads the whole warm-up.
- **Each owner reads the outage again.** The fastest kind was fetched for 530 s a turbine, in a story of 170 s. An edge that returns takes back a lane every 5 s, whether or not its tasks are up to date.
- **A feed whose frontier goes on by the clock unpacks the backlog behind it,** for its hearings. That is 2% of the time, and a tenth of all that is allocated.
