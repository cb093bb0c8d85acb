# Leads about lateness

| Lead | Result |
|---|---|
| A starved farm failed promises 8 and 10 | It was checked before it had caught up. [Two that were checked afterwards](bugs/K45.md#checked-after-recovery) lost nothing. They were up to six minutes behind, where the first was over ten |
| An answer may depend on `pauseWhileBehind` | None does. A task confirms an alert only after `AwaitReport`, which waits for the report itself. `TestWhoeverAwaitsAReportThatIsPutOffLearnsOfItsLateSamples` fails without that wait, and `TestMoreLateEntriesShareAReportWhileTheFarmIsBehind` without the pause |
| One `storm` run's `link_use` was 117%, where others have 27% | Data waits there for 0.6 s, and the counter is read once a second. A run that read it 25 times a second gave 44%, and from 25 to 56% by which of those readings were used. Over 100% was not seen again. It is more than the link carries, and that run's pictures were as prompt as the others' |
| [K65](bugs/K65.md)'s fix rests on one run | It still does. The one further full-size `chaos` shared its cores with `dips`, and [both fell behind](bugs/K45.md#more-work-the-further-behind) |

## Full-size scenarios on new seeds

Each is one run, on a virtual machine whose other 20 cores were overloaded. `flood`, `dense` and `last-two` were not run.

| Scenario | Cores | Result |
|---|--:|---|
| `three-edges` 470008 | 6 | No violation |
| `dips` 470010 | 12 | All 48,340 alerts came, and ended confirmed and complete. Its check was stopped. Alerts took up to 2.4 s as the leader died, and 13 s when an edge [froze](bugs/frozen-taker.md) |
| `backlog` 470005, 470006 | 12 | [Late](bugs/backlog-5.md), and stopped before their checks ended |
| `blackout` 470009 | 12 | [Late](bugs/K62.md), and stopped before its check |

At the small size, `chaos`, `dense`, `backlog`, `last-two` and `flood` had no violation, and `dips` only 67 late alerts. Their seeds were 470020 to 470025.
