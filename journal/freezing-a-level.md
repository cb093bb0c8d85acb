# How does the ledger's logic change, while old entries replay?

**The problem.** Edges replay the ledger from different snapshots, so an entry must give the same state for ever. Release 0.3.0 did that with about 20 branches by level.
Each further release would add its own, and a change that forgot one would alter past decisions unseen.

| Option | Finding |
|---|---|
| More branches | Nothing is copied, but nothing can be deleted either, and no test shows a forgotten branch |
| Rewrite each edge's ledger as it starts | Members have different parts, and entries that are not yet committed |
| **A frozen copy, and one conversion** | Chosen. It keeps about 3,000 lines that nobody edits |

An entry's first byte says whose it is. Those of 0.2.0 and 0.3.0 go to `edge/upgrade/level3`. The first of today's converts the state through its encoding, so a new field needs no code.
Until then an edge shows a converted copy, and alerts without a leader. The ledger's and the mesh's protocols rise too, so no entry is ever applied by two releases.

Two things could still go wrong unseen, and each has a test:

- Decoding drops a field that has been renamed. `TestConversionKeepsEveryField` fills every one by reflection.
- The copy calls the plan and the stages, which are too large to freeze. `TestOldEntriesLeadToTheDecisionsThatTheyLedTo` replays four random ledgers of 271 entries, and wants the snapshots that 0.3.0's own code made of them.
  They came from that release's `drawCommand`, in `edge/state/chance_test.go`, with clocks, views and a turning back added.
