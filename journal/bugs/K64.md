# K64: a returning edge's alerts are late

**Found by** the scenarios `peak-failure` and `chaos`.

**It shows** for about 3 s after an edge returns, on the turbines that it takes back.

**Cause.** It goes live as soon as it has the ledger. Each of its channels then reads 30 s from all ten logs before it brings anything, and each task reads its look-back.
Those reads also waited for snapshots' compression.

**Attempt.** They no longer wait for that ([K65](K65.md)). One run each, on 16 cores that were idle 45 to 65% of the time:

| | Before | After |
|---|---|---|
| `peak-failure`, seed 9323 | 8 late, by up to 4.2 s | 8 late, by up to 0.6 s |
| `chaos`, seed 9321, with a storm 1 s after a return | About 350 late | 286 late, by up to 1.2 s |

On ten cores of a busy computer, `peak-failure` still had 7 late, by up to 3.5 s. The two that were 4.2 s late fell near the start of a cut-off. They were not explained, and did not come again.

**Left.** Open. The cure is to let a joining edge start its feeds and tasks before it owns them, which needs two source stages for one channel. That was not tried.
A longer wait before it goes live would only move the moment.

With one lane a second and faster reads, alerts after nine edges returned reached HQ within 1.3 s in a full-size `peak-failure` (seed 51007), and within 0.81 s with 20 turbines. A lane still starts cold.

On release 0.4.0, three runs on an idle computer had no late alert. Seed 9323, on a busy one, had none after a return, and one other that reached HQ 0.2 s late.

**Since tasks that may alert [read their past first](../reading-the-past.md),** `peak-failure`, seed 9323, had no violation with 60 turbines on eight cores. A lane still starts cold, and a storm just after a return was not measured.

## A storm just after a return, traced

`peak-failure`, seed 9323, had no violation at full size on nine cores. But its storm does not follow a return, so it no longer shows this bug.
A trial story did: the example rules, an edge that is away for 9 s every 25 s, and `storm`'s grid fault just after each return. It ran once, at full size on 12 cores, which the end of another run shared.

| Fault | The storm came after | Slowest turbine: found, shown | The next: found, shown |
|---|--:|--:|--:|
| Killed | 3.8 s | 0.15 s, 0.85 s | 0.10 s, 0.80 s |
| Frozen | 4.7 s | 1.59 s, 1.62 s | 0.10 s, 0.75 s |
| Cut off | 0.9 s | 2.43 s, 3.02 s | 0.35 s, 1.19 s |
| Wiped | 4.4 s | 1.72 s, 2.23 s | 0.11 s, 1.71 s |

One turbine a storm loses its time before the detector. After the freeze and the wipe, that fits the lane which was just then taken back. After the cut-off, none can have been yet.
The others lose theirs between the detector and the feed. The edges used 6.4 cores on average, of which tasks' fetches took 17%.

A second run had logs in the source stages and tasks, and feeds whose reads go first. Its slowest tasks found their alerts after 0.6 and 0.9 s, but for one turbine's two, at 7 and 23 s.
Both came in catch-ups of under 0.4 s, so they may be a new owner finding known alerts again. The run was stopped before its check, so that is not proved.

## The scenario `returns`

That story is now a scenario. With seed 470004, one turbine's alerts took 8.1 s. Its lane had been taken back 3 s before the storm, and its plain limit then had 55 s to catch up on, though it had been up to date.

| Cause | Fix | Test |
|---|---|---|
| A turbine's tasks share a waiver, and a few slow ones could hold that back by a minute | Those that are 10 s behind the rest have their own | `TestSomeSlowTasksDoNotHoldBackTheRestOfTheirTurbine` |
| An edge took back such lanes as readily as any | It takes those that are up to date first, and another only every 5 s | `TestALaneWhoseTasksHaveWorkOnThePastIsNotUpToDate` |
| A catch-up that was waiting never looked at its pushes again | It asks again, with a head start, when one leaves its limits | `TestACatchUpThatIsWaitingGoesFirstOnceItsSamplesLeaveTheLimits` |

| The four storms' slowest alerts | Found | Shown |
|---|---|---|
| Before, on nine cores | 0.34, 1.03, 0.91, 8.04 s | 0.88, 1.59, 1.14, 8.12 s |
| After, on twelve | 0.28, 0.18, 0.29, 0.62 s | 0.60, 0.48, 0.67, 1.29 s |

That is one run each, on unequal cores, and both were stopped before their checks. The changes were not run apart.

**Cost.** More waivers cross the ledger while tasks catch up, and an edge can take five times as long to have all its lanes back.

**Left.** Open. About 300 of the last storm's alerts were found in time, and shown up to 0.3 s late. A lane still starts cold, which takes 0.5 to 0.8 s. To let the old owner judge until the new one has caught up was not tried.
In both runs, the records of a rule with a step were slow: 220 of 360 were still collecting a minute after the last window's end in the first. Reviews at leisure were then still reading the disks. That was not traced.
