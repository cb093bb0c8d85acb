# New seeds and recorded answers, before 0.7.0

## New seeds

Seeds that nobody had played were spread evenly over 36 parts of the ranges, and played while the code changed.

| Commit | Played | Late only | Other failures |
|---|--:|--:|--:|
| 72f570da | 566 | 1 | 9 |
| 901abdab | 179 | 2 | 5 |
| 5daa9c1a | 172 | 0 | 1 |

| Seeds | What | Now |
|---|---|---|
| [86053018](bugs/seed-86053018.md) | The Go client keeps a wrong clock | Mended |
| [94053003](bugs/seed-94053003.md), [94053005](bugs/seed-94053005.md) | Slow sensors' records | Mended |
| [978053004, 978053013](bugs/seed-978053004.md) | An untrue `without` | Mended |
| 911053015 | [A leap is called a silence](bugs/seed-911437009.md) | Passes |
| [78053001](bugs/seed-78053001.md) | An open cut | The check was wrong |
| [73053020](bugs/seed-73053020.md), [73053007](bugs/seed-73053007.md) | Revisions after an admin's offset | Open |
| [70053018, 72053018](bugs/seed-70053018.md), [911053022](bugs/seed-911053022.md) | Wrong reasons in first records | Open |
| [87803011](bugs/seed-87803011.md), 87803017 | A twin's rounded sample twice | The first is mended in part. The second was not traced |
| 62053015 | [steady-step](bugs/steady-step.md), by its message | Open |
| 71053016, 62053019 | Alerts 0.6 and 0.7 s late, after steps back on slow disks | Not traced |
| 78053011 | An alert 84 ms late, behind a bridge with syncs of 200 ms | Not traced |

## The recorded answers

The record was of 6faf387b. With the fixes up to seed-978437100's first, all 300 seeds passed their checks in order 0, and 57 had other answers.
The 45 that first differ in an alert or its raw samples were played in three more orders. In 18, each such difference comes and goes with the order. The other 27, and the 12 that differ only in derived samples or gaps, were sorted by kind, and at least one of each kind but the derived samples was read against its script.

| Kind | Seeds | Why |
|---|---|---|
| Samples at a story's start, or a dying gateway's last | 210002, 1000018, 23000002 to 23000004, 23000006, 71000008 | Gateways begin 0.45 s later. Both builds' samples were printed for two: in 71000008 only each switch's first restatement moves, by that much, and 1000018 lacks one moment of a gateway's last flush |
| The same samples at other times | 1000078, 1000086, 71000001, 71000004, 71000032 | A wrong clock's offset is an estimate. In 71000001 it differs by 11 ms |
| An alert that is gone, or no longer active | 71000024, 1000077 | The first story ends 0.15 s before its silence is due. Played on, it has the old answer. The second was not played on |
| Silences up to 1.6 s earlier | 1000011, 1000051, 1000052 | Their clocks are slightly fast, and a silence now goes by arrivals. In 1000052 the gateway stops at 37.5 s, and 5 s of silence ring at 42.3 s, where they rang at 43.9 s |
| A silence 15 to 22 s later | 210006 | Its gateway dies while the edges are starved, and two of three are paused. Its time now varies with the order. That fits the rules for listening and for a gateway that is held back, and was not printed |
| What was kept around a blackout | 1000096, 71000036, 71000050 | Which unacknowledged samples reached a disk. One of those raises an alert |
| `unverified` comes or goes | 1000050, 1000094, 1000118, 24000010, 71000003, 71000023 | The two that were read have it on samples that waited seconds, for a flush and a blackout or in an outage. The checks forbid it on one that came in time |
| More derived samples, and no `cause_missing` | 4, 14, 200005, 24000007, 71000020 | Beside a source's own gap, the rule had no more than the record has. The checks hold each to the independent arithmetic |
| Other gaps | 7, 1001, 200008, 1000029, 1000084, 71000012, 71000026 | In seed 7 a source's loss across a window's end is now `sequence_gap`, which is true. Two have a budget of zero. In the rest, the border of `farm_down` moves by about 0.3 s or less |

**None was found to be a wrong answer.** The further orders did fail twice: [71000022](bugs/seed-71000022.md), and 1000003, whose last record called 7 s `not_dated` in order 1. That was not traced, and passes in that order on later code. Seed 1010 is still late in some orders.

### The new record

`answers.txt` now has the answers that were read here. **It is not of the release's last code, and not of three whole orders.** It was merged by a script from order 0 of all 300 seeds and the further orders of those 45, without the run that failed. Whatever the old record left open stays open.
Two runs of `-orders 3 -record` on later code were given up for lack of processors. The first had played 739 runs at df93b757, of which only 71000022 and 1010 failed. Record it in the usual way before the next change of mechanism.

## The first failures of the release's sweep

These are of f0fe4587, and were sorted by their traces alone: [21066061](bugs/seed-21066061.md), [64066043](bugs/seed-64066043.md), [78066030](bugs/seed-78066030.md), [87816000](bugs/seed-87816000.md), [931066043](bugs/seed-931066043.md), [86566010 and 87066004](bugs/seed-86566010.md), and [911066074](bugs/seed-911053022.md).
In 63066073 and 64066073 the story seems to be at fault. The edge that retires another is killed before it answers, so the script asks again for ever, and still wants the retired edge to take new settings.
Later came [six of twins with rounded times](bugs/seed-87566049.md), 911066056, which is like 911066074, and 86566061, whose alert is 13 s late after a step back and a blackout.
