# Stages and overload

The first runs of `stages` and `after-overload`. **Neither is a result:** both shared their cores with other work. In both, the farm had not come back when the run ended.

## How they are told

The first two groups of edges in `stages` are a `blackout`, and the third a `kill` that drops unsynced writes. So the checker counts silence afresh, and allows a restart its time, from the quorum's return. It also counts promise 3's five minutes from then, which is 15 s after the first group's.
With `--turbines`, both keep nine turbines to an edge. Ten edges with few turbines would hardly notice a quarter of their cores.

A small `after-overload` first had `backlog`'s outage of 10 s. That is just the example rule's silence, which the farm raised and the checker did not expect. It now has 15 s.

## 27 turbines on three edges

| | `stages`, seed 73002, on a360f339 | `after-overload`, seed 73003, on 15061a9d |
|---|---|---|
| Cores | 8, of which others took 46% | 8, shared. From the overload's end only 3, crowded |
| Overtime | 5 minutes | 2 minutes |
| Caught up | Never: 474 s behind | Never: 450 s behind |
| Lone alerts shown, of 200 | 170, the slowest after 443 s | 81, the slowest after 228 s |
| Alerts complete | 74 of 3,712 | 35 of 352 |
| An edge's peak memory, MiB | 2,568 | 2,337 |
| Violations | 16,419, of which 900 are lateness | Unchecked |

**`stages`.** No picture was completed from the blackout until about 400 s after the last return, and the link was 6% used. The two edges that were left used 1.6 to 1.75 cores each.
Six gateways had not sent their backlogs at the end. All were on line protocol, with live data first. Such a gateway sends its backlog only when no live sample waits, so only while its answers take under 100 ms.
In one profile of 8 s, dating backlogs again took 18% of the edges' time, `Stages.Arrived` 13%, the collector 12%, and the uplink's `awaitsHoldings` 7%. So an open backlog seems to make the work that keeps it open. That was not proved.

Nearly all violations are of records and alerts that were unfinished. These were not traced, and need a run that ends:

- 23 records give `farm_down`, and one `source_silent`, for acknowledged samples.
- 61 alerts stood with no episode, and three had another value than their episode's. They may have been among the 1,498 that were still provisional.
- Two records list samples as missing that are there, and one stream's numbers skip.
- 2,589 partial records don't say that some numbers are windsnap's. The check may have held them against samples that came later.

A later small run, which was starved and did not end either, had five records of the first sort. Each was partial, and its gap was open. Its samples were acknowledged 14 to 20 s after it was saved, and the run ended 4 to 10 s after that. So those were late revisions.
The other three sorts did not show again, and stay untraced. That run found [shown-again](bugs/shown-again.md). Two small runs that ended had only lateness. Five of 15 turbines ended too, but none of their checks had the time to.

**`after-overload`.** With half a core each, the edges completed no picture in four minutes. All three were dropped at some time, and one had 17,430 goroutines by the story's end. The recovery was not measured.

## The small sizes

Two to six clusters shared three cores with other work. Seeds were 1 to 5, on several commits of one day.

| Scenario | Runs | With more than lateness | Seconds |
|---|--:|--:|---|
| `starved` | 6 | 0 | 102 to 131 |
| `slow-edge` | 6 | 0 | 118 to 175 |
| `site-failure` | 6 | 0 | 289 to 358 |
| `after-overload` | 6 | 0 | 130 to 212 |
| `long-backlog` | 5 | 1 | 142 to 236 |
| `stages` | 5 | 2 | 300 to 456 |

- `long-backlog`, seed 5, sent 14% more than promise 9 allows. While two backlogs came behind live data, rules with a rolling mean raised and withdrew 85 provisional alerts, each with a record. Whether those explain the bytes was not traced.
- `stages` took 97 to 213 s to catch up in four runs, and 6 s in one. On seed 1 it once sent 16% too much, and gave `edges_away` with only one edge dead. Both others had stalled for over 5 s shortly before, so that may have been true.
- On seed 3 the run ended seconds after its storms' records had said `not_dated`. That was the test bed's fault, and it now waits.
