# engine-2: True alerts are withdrawn while their edges are only out of reach, and the records blame the source

**Found by** an independent test of the core.

Steps:
1. Run five edges. Part two from the other three. The gateways are on the side of the two. Both sides reach headquarters.
2. The two acknowledge every sample.
3. After 20 s, every gearbox overheats, and stays hot.

Expected: the alerts stay, provisional if need be. The wait for edges that are away is 3 minutes, and the records say `edges_away`.

Got: 4 of the 5 alerts are withdrawn about 42 s after the overheating, which is 60 s after the parting. Webhooks say `alert_withdrawn`.
One hot turbine of five has an active alert. All five records say `source_silent`, of samples that were acknowledged. `silent` rules are confirmed falsely too.
It is put right only when the partition heals. In a longer run it stayed wrong for all 170 s.

It repeated 4 of 4 times, with batch and InfluxDB gateways. With one edge of three parted (`three`), all five alerts are withdrawn, 2 of 2 times. With nothing parted, it passes.

Cause: `channel.entries` and `explain` in internal/edge/source/fetch.go count edges that are away only inside `c.elsewhere`, which ends 5 s after the takeover.
`lane.outOfReach` in source/channel.go counts them only when the ledger has no leader. So the majority calls the hole `source_silent`.
Headquarters hands the minority's alert back to the majority (`handBackPending` in hq/pending.go, then edge/state/notice.go).
The review finds no cause for it, and withdraws it (`passStart` and `lacksCauseThrough` in edge/flow/given.go).

Elsewhere: any hole's reason more than 5 s after a takeover, while the edges that left can still take samples.

**Open.** No fix is in force.
