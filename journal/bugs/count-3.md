# count-3: a small farm judges for minutes after 38 s with no quorum

**Found by** an independent test of the core.

**It showed** with 70 turbines on line protocol, 500 samples a second, three edges, eight rules of which six use switches, four imports and about 600 alerts. Two edges were off for 38 s.
The last alert came 46 s after their return, and 360 were still provisional after 55 s.

**State.** Open. Two pieces of needless work are gone, and the case still fails. Its last alert came after 23 and 48 s in two runs, each with 144 still provisional. Before them it was 33 and 41 s, with 144 and 275.

**Cause.** A build that logged each review, late span and round of the scheduler showed this.

- The imports make 1,750 tasks of 560. At the return each begins anew, and judges the outage again.
- The gateways' resends, and then the census, list that time again in pieces for 40 s. So a task makes about three reviews.
- Each reads its switches' signs of life from every log. Tasks share no such read, since a field gateway's backlog has caveats, and each of some 100 changes of routing drops what is shared.
- An edge finishes about 20 reviews a second. The last alerts are lone ones in a backlog, whose rules read two kinds or all turbines, and so rank last.

| Mended | Effect | Test |
|---|---|---|
| A review fixed its span before it queued, so what was listed during its wait was judged again at once. It now takes that in, if that at most doubles its work | Such repeats went from a third of all reviews to 14% | `TestASpanThatIsListedAgainWhileItsReviewWaitsIsJudgedOnce` |
| Each of the scheduler's 20,000 jobs added up all pulls under way, and each change of the ledger had all jobs made again. That work now rests four times as long as it took | Its rounds went from about 5 a second to 70, in the same processor time | `TestJobsWithNothingToPullDoNotAskForTheLinksRoom`. Virtual time can't show the rest |

In the 50 s after the return, the edges took 120 processor-seconds of the 150 that they shared with headquarters and the gateways:

| Work | |
|---|--:|
| The collector | 22 |
| Tasks' fetches, and reads of each other's logs | 24 |
| The scheduler, pulls and cuts | 23 |
| Applying the ledger | 9 |
| The rest, none over 4 | 42 |

**What failed,** in one run each. The guess that the scheduler held the alerts up was wrong.

| Trial | Last alert | Provisional |
|---|--:|--:|
| Only two pulls at work on an edge while reviews wait | 47 s | 190 |
| That, and eight reviews at once | 50 s | 110 |
| No pieces sent at all | 40 s | 144 |
| That, and the census lists nothing again, which is not safe | 39 s | 0 |
| Six cores, of which the edges used four | 46 s | 0 |

**Not tried.** Sharing reads that have caveats, and keeping what was judged during the outage. A mistake in either would give wrong alerts.

**Cost.** A new cut can wait for the scheduler's rest, which is under 4 s.

**Test.** `known/cases/trace/small_farm_judges_for_minutes.py` is expected to fail.

With [one pass](../one-pass.md), on a busy computer, the last alert came after 31 s, and 4 were provisional after 55 s. The edges still made about 7,500 reviews of some 170 s each, so what is listed again is the next thing to trace.

With fronts that [back up](../one-pass.md#backing-up), on three quiet cores, the last alert came after 48 s, and none was provisional after 55 s.

With [flat reads](../flat-reads.md), on three cores of which a fifth was withheld, the last alert came after 54 s, and 104 were provisional. A trace showed about ten reviews a task, each of some 150 s, as the census listed old spans for 40 s. Legs waited about a second each for repairs.

With [reviews that wait for their backlog](../backlog-first.md), on three cores of which a ninth was withheld, the last alert came after 41 s, and 101 were provisional. That is one run, and it was not traced.
