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
