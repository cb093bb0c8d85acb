# engine-1: An acknowledged change is hidden: a complete record shows an open door as shut, and true alerts are withdrawn

**Found by** an independent test of the core.

Steps:
1. Run three edges. The gateways are away for 50 s. In that time each turbine's door opens, and shuts 45 s later.
2. Cut one edge off during that time.
3. The gateways return and send what they kept. All of it is acknowledged.
4. Reconnect the edge.
5. Take a snapshot by hand of some seconds in which the doors were open.

Expected: the doors are open, or the record says that it lacks them.

Got: the record is `complete`, with nothing missing or unsure. It shows the door as shut on 2 to 5 turbines of 12.

| Fault | Argument | Wrong in |
|---|---|---|
| One edge of three cut off, backlog newest first | | 3 of 3 |
| The same, oldest first | `oldest` | 1 of 2 |
| One edge down for 71 s, and another killed 10 s after its return | `restarts` | 2 of 2 |
| Two edges of five frozen, oldest first | `five oldest` | 3 of 3 |

With no edge failing, the record is right. 0.3.0 has the fault too (1 of 1).

Alerts go wrong too (`five alerts oldest`). The rotors overspeed while the doors are open, under `only while door is on`.
One or two of the 20 true alerts end `withdrawn`, in 3 of 3 runs. The control passes. With three edges, or newest first, the alerts were right (6 runs).
The records of those alerts, and the one taken by hand, stay `collecting` with `not_arrived`, though all edges are back.
In one random run, complete records turned partial in this way, and seven stayed `collecting` for over 3 minutes while the farm had nothing left to send.
See `outdatedHoles` in internal/snapshot/assemble/restated.go.

Cause: `carry.replaces` in internal/edge/log/carry.go. It lets a carry replace every older change that has a lower stamp.
That takes it for granted that a carry logged later has seen all that was logged earlier.
But an old carry, made before the backlog came, can be logged on its holders after the backlog. Dumps of the logs show this.
It then hides the opening. The carry that repairs the backlog holds only the last value, which is shut, so nothing brings the opening back.

An old carry is logged late in three ways:
- The ticket of `logCarry` (edge/source/carry.go) is addressed to another holder, in edge/keep/resend.go.
- `offerSpares` in edge/keep/spare.go.
- The census's `answerGive` in edge/keep/spread.go.

Elsewhere: the same test is behind `carries.until` and `carries.reach`, `reading.wants` (log/read.go), `reading.bearing` (log/horizon.go) and the sifting in log/sift.go.
So sifting may delete the hidden change for good. Reviews and trends read the log in the same way.

**Open.** No fix is in force.
