# Taking work back

**Problem.** An edge's return cost more than its failure ([K64](bugs/K64.md)). A failure spreads nine turbines over nine edges. A return put all nine on one edge that had nothing running.
In a traced `peak-failure` of 0.3.0 (seed 7101, a busy host), its feeds took 2 to 6 s to start. Pictures took at most 2.2 s after a plain edge failed, and up to 16.9 s after it returned.

| Option | Result |
|---|---|
| A longer wait before it goes live | Not tried: it only moves the moment |
| The ledger moves one lane a second, by its own time | A throwaway trial. Together with a spare connection, the p99 went from 2.47 to 1.75 s. It moves a lane whether or not the last runs, and whatever windows are ending |
| A lane moves with each of the edge's waivers | Not built. All edges waive on the same second, and a move voids the waivers and audits that are on their way, so the others would starve |
| Feeds and tasks start before the edge owns them | Not built. It needs two source stages for one channel |
| **The edge asks for each share** | Chosen |

Work stays with an edge that works. The one that has returned is at once the standby of its lanes. It asks for one a quarter past each second, when its waiver shows that the last has caught up.
It takes lanes with no open window first, and none whose window is ending. After 5 s it goes on regardless. The ledger has only "release this share", so the pace can change with no new format.

A lane still starts cold, as in a failover, but alone and mostly unwatched. What this gains by itself on real processes has not been measured.

**Costs.** The others carry its load for longer: 1 to 5 s for each lane. Each move is a new routing, which [duties](duties.md) makes cheap.
Placement is no longer a function of the view alone. Edges with no leader go by first choices whenever one in reach is not live in their view, since its ledger may be older.
Two whose ledgers differ by only a move can disagree about that lane until there is a leader. That costs time, and no answer.

**Extra alerts.** Three traced runs of 0.3.0 showed a second alert for an episode as a cut-off edge returned. A full run before this change (seed 8811, three cut-off edges) had none: all 6,710 were confirmed, and right. [Standby](standby.md#the-alert-that-took-6-s) has their likely cause.

**Test.** `TestAReturnIsCutShort` in the simulation.
