# Answering a gateway without a failed holder

## The problem

In `site-failure --twin` at full size, the p99 of lone pictures was 4.5 s, and the slowest took 14 s. The goals are 0.8 and 1.5 s. On a host that was short of time, the farm collapsed.
[failure-tail](failure-tail.md) had left three causes, and a trace of a short story on real processes showed a fourth.

| Cause | How it showed |
|---|---|
| A line gateway sends nothing until it is answered, and its answer needs both holders. Both of a twin's legs wait for the same two | A window's end was asked for until the drop, 0.55 s after the fault. Only then came a message of 0.5 s |
| A standby stood in for no switch | One rule in six has a switch in its picture |
| One move was listed as late three to five times, for up to 2.3 s, and mostly from 3.5 s back | Each listing had switches carried, and pieces pulled and checked |
| A new primary logged a twin's resend whole | The leg that leaves a failed edge resends from 1.3 s before the fault. Five kinds of each such turbine were then in doubt, and 10 s of its switches were listed |

## The limit

A gateway sends every 0.1 s, and a piece takes 0.33 s to cross and be stored. A peer counts as late after 0.1 to 0.2 s. An answer takes two syncs, and the next message two more.
So a window that ends with the fault can take 0.6 s, and a later one 0.45 s. A switch's frontier stays 0.25 s behind the clock, so its picture takes 0.56 s with no fault.

## Options

| Option | Verdict |
|---|---|
| Drop an edge sooner | Not built. Busy edges are often two beats late, and a drop moves 27 lanes |
| Go round every late holder, for all its lanes | Not built. Each entry that misses its primary is a stray, so a busy edge would cause reviews, and grow busier |
| **Go round it only for a lane whose lone window has ended** | Chosen (`keep/rescue.go`). The takers offer the standby what waits for the primary. Whichever holder is on time then finds other disks. The late one is still sent everything |
| A third disk in place of a late standby | It would break the standby's word that it has had every entry. **So the entry goes to a quorum's disks.** A standby takes over only with a quorum, and reads their logs |
| A switch from the standby's own log | No gap shows that a change is missing. It reads all the logs that are on time instead, as a new primary would, and gives nothing if two are not |
| Prove for each waiting entry that the last primary can't have passed it | Not built. For signs of life alone that took six conditions |
| **List a move once, up to the takeover** | Chosen (`source/disown.go`). Whoever had read that reads it again from the new stage, so later entries are late only behind that one's own frontier |
| Standbys remember twins' entries too | Not built. It doubles that memory, and a copy doesn't show that the primary had synced |
| **A new primary recalls first copies from its log, and gives them a second disk** | Chosen (`keep/oldtwins.go`). The resend is then acknowledged, and not logged |
| A returning edge asks the primary before it lists its strays | Not built. Half of a twin's entries have the other leg's id there, so nearly every lane would still be listed |

## What each change gains

In the simulation, with five edges, ten turbines and twins, an edge freezes and a window with a switch ends on every turbine 0.15 s later. Each row is one run.

| Each row adds | Pictures over 0.65 s | Slowest | Reports with late spans, in 4 s |
|---|--:|--:|--:|
| Nothing | 6 | 0.98 s | 13 |
| Takers offer the standby field entries | 6 | 0.98 s | 14 |
| The gateway is answered without the late holder | 3 | 0.98 s | 14 |
| A stand-in for switches | 0 | 0.61 s | 15 |
| A move is listed once | 0 | 0.61 s | 8 |

All rows have the uplink's single crossing for a late span. Before that, the switches' pictures that missed their copy took 1.5 to 2.1 s.
Recalling first copies changes nothing there, since that story's legs resend little. Its gain on real processes was not measured by itself.

**Twins' cost.** An entry's span met its neighbours', by the room for a nudge or by jitter. So on `site`'s wiring no second copy took the quick comparison, and each was decoded and sorted.
Comparing took 3.9% of the edges' time between two faults of a short story, and afterwards 0.7% before the first fault of a smaller one. On a farm that is behind, whose legs cut their messages otherwise, it still takes 3.5%.

**Samples that can't wait.** A taker logs a Sparkplug entry itself once its primary has been out of reach for 0.5 s, which is just before the drop. Its copy went to the first edge by name, so the new primary had a hole. It now goes to the standby. That gain was not measured.

**A switch's repair.** A listed span of a switch is carried before its piece can go, which takes about six reads of all the logs, one after another. That was work on the past.
In a trace it took 70 ms with a free processor, and 0.7 to 2.5 s just after a fault, on a host that withheld 44% of the cores. A pull raises the repair, but not the reads that are under way, nor a carry that began before it.
So a switch's last 12 s are live work while a window has them, as their pulls are. The one run that was to show the gain was starved, so only a test does.

## At full size

Each is one checked run of `site-failure --twin` on a steady machine of 32 cores, with 680 lone pictures. Other changes landed between the builds, so none shows one change's own gain.

| Seed | Cores | Build | p99 | Slowest | Over 0.8 s |
|---|--:|---|--:|--:|--:|
| 77111 | 14 | d396e300, before | 4.5 s | 14.3 s | 128 |
| 77121 | 16 | d11657e6, before. The host withheld up to 11% | 8.7 s | | 166 |
| 77121 | 16 | d903495c, with the answer, the stand-in for switches and the twins' changes | 1.23 s | 5.8 s | 47 |
| 77131 | 14 | The same | 1.29 s | | 40 |
| 77131 | 14 | 70ec3143, with a move listed once | 1.22 s | 3.5 s | 42 |

**The goals of 0.8 and 1.5 s are missed.** In the two runs that list them, every picture over 1.5 s had a switch. None of these builds had the live repair.

`slow-edge --twin` was cut down to 20 turbines, five edges and two crawls of 15 s, with 0.2 and 0.1 of a core. In one unchecked run its slowest lone picture took 2.05 s, and its slowest alert 1.0 s. The host withheld 16%.
`dips --twin` and `peak-failure` were not run for this entry.

## What failed

- The first stand-in had takers divert at every look while the primary was late. That made strays of entries that it already had.
- **A wrong guess:** that the doubts came from the returning edge's copies. In the one run that was traced, they began when the leg's resend reached a primary that had just taken over.
- The short runs on real processes were meant to show times. The host withheld 15 to 47% of the cores, so they gave traces and profiles only. Two that lost over 40% were behind before their first fault, and never caught up.
- **Not built:** a primary drops a twin's copy from a returning edge, if it has those samples. That would end a doubt of 0.2 s in the simulation. But the copy's own arrival would then be on one disk.

## What stands in the way

| Picture | Takes | Why |
|---|---|---|
| Any that ends in the half second after a fault | Up to 1.3 s at full size, for 0.65 s in the simulation | These are most of the slowest twenty, and were not traced at that size. Twenty ends share a link that is 94% busy, and the takeover's feeds and catch-ups share the processors |
| It has a switch, and ends 0.3 to 1 s after the fault | About 0.8 s in the simulation | Its frontier waits 0.25 s, so the takeover's listing comes first |
| It has a switch, and ends as an edge returns | Up to 2.1 s in the simulation | That edge lists its last second and its old messages as strays. A short copy of those can put the clock in doubt, and the piece is then asked for again after 1 s |
| Its batch gateway's edge has frozen or is cut off | Up to 0.85 s, by the timers | The gateway leaves after 0.4 s of silence. So `peak-failure` can't reach 0.6 s |
