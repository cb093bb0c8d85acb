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

**Not tried.** The old owner could go on judging until the new one has caught up. And a catch-up that is under way never looks at its pushes again (`seemsQuiet`), so it gets no head start when a storm begins meanwhile.
