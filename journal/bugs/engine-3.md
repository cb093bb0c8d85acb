# engine-3: With one disk full or hung, a dead edge keeps its turbines, and they have no alerts

**Found by** an independent test of the core.

Steps:
1. Run three edges. Fill one follower's disk, or hang it (`hung`). The farm gets over that.
2. Kill the other follower.
3. Every turbine overheats.

Expected: alerts resume within 3 s, if only as provisional.

Got: 3 of 6 turbines have no alert after 40 s. In a longer run they had none after 331 s, and three false `silent` alerts were confirmed afterwards, though the gateways sent throughout.
The coverage does say that they are blind. Records say `not_arrived`, not `no_quorum`.

It repeated 4 of 4 times with a full disk, and 2 of 2 with a hung one.
The control kills the first edge instead, which is the worse fault. All 6 then alert within 1 s.

Cause: `View.Next` in internal/edge/state/view.go returns nil when the edges that are not stalled are no majority. So `proposeView` (edge/control.go) leaves the dead edge in the view.
The leader stays leader, since the stalled edge answers its heartbeats. So `Judge.Usable` (edge/presence/place.go) never places the work by itself either.

Elsewhere: every state in which the ledger has a leader but `View.Next` gives nil. engine-4 is another.

**Open.** No fix is in force.
