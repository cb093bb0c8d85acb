# K62: after a blackout, alerts came seconds late

**Found by** the `blackout` scenario and the audit. K60, K63 and K70 are the same thing, seen after real power cuts, a freeze of every edge and the loss of most.

**It showed** in `go run ./audit -seed 7704 -story blackout`: over 3,000 alerts were late in two runs, by up to 20 s.

**Cause.** The earlier guess was that every task reads its own warm-up. A profile showed something else.

- A gateway reconnects before its edge has reached the others. That edge took them for lost, and asked the gateway for its last two minutes. It went on asking when they were back.
- Those batches have other bounds than the first copies, so the whole span was then read the slow way.
- To sift one of them, an edge decoded ten seconds of its group twice. With 500 sensors that took seconds, on the one turn that every rule's fetch waits for.

**Fix.** An edge that has just started asks for nothing until it has a leader, or for 4 s. A recall looks again when the view changes, and skips what is no longer lacking.
Among batches alone, only the new one's own span is compared. The same seed then had no late alert, in one run on five cores.

Starting a recall again at each change of the view was passed over: a stopped source's newest hole takes 10 s, so a flapping edge would keep older ones waiting until the gateway forgot them.

**Cost.** An edge that starts with no quorum begins to recall up to 4 s later.

**Test.** `TestABlackoutRecallsNothing` and `TestARecallEndsWhenTheEdgesReturn` in the simulation, and `TestNewsOfABatchDecodesOnlyItsOwnSpan` in `internal/edge/series`.

**Left.** With [K65](K65.md)'s fix too, on five cores, seed 7711 had no late alert, and seed 7712 had 502, by at most 0.3 s. Of the 3 s allowed, 1.3 s go on starting and electing a leader.
The cuts on separate machines (K60), the freeze (K63) and K70's seed were not repeated.

At full size it is still slow. In `windsnap bench blackout --seed 9341`, on 16 cores beside another scenario, alerts that were due as the power returned took 5.9 s (median) and 9.1 s.
The last of the storm came about 18 s after the return. That run was stopped before its checker had finished, and was not profiled.

With 20 turbines on three overloaded cores, the 20 s after the return took 43 CPU-seconds. Work on the past that takes turns had 9.6 of them.
Looks at field gateways' clocks took 4.5, starting feeds 2.0, and tasks' reads 2.0. Looks give way to the rest, but then take the other processor. Nothing was changed.

On [separate 2-core machines](../fleet.md), field gateways that kept their samples through a cut of 20 s took 165 and 173 s to catch up. Alerts in that backlog waited for up to 132 s.

**Since tasks that may alert [read their past first](../reading-the-past.md),** seed 7712 had no late alert, in one run on eight cores. The full-size scenario was not repeated.

With [later changes](../reading-the-past.md#where-a-backlogs-seconds-went), seed 9341 was traced once at full size, on 32 cores. The 50 alerts that were due at the return were raised 2.4 to 2.8 s after the edges started.
The run was stopped before its check, so when they were shown, and whether the storm's last alerts were in time, is not known. Those 5 s took 78 of the edges' 100 processor-seconds, and reads for other edges had the largest share, 17%. The cut on 2-core machines was not repeated.

Seed 470009 ran at full size on 12 cores that a second full farm and its check shared. Alerts that were due at the return took 27 s (median) and 53 s, and the run was stopped before its check. The edges got five cores.
In the first 10 s, starting feeds had 4.9 of their 49 processor-seconds, reads for other edges 4.1, and looks at field gateways' clocks 4.9. Those looks and their watches then took a quarter for the next 50 s, though no clock was wrong. That is the next thing to trace.

With 12 turbines, side by side on a busy computer, those alerts took up to 9.9 s before [count-3](count-3.md)'s and [K64](K64.md)'s changes, and 5.9 s with them. That is one run each.

[One pass](../one-pass.md) has the figures since reads are shared, and the election comes at once. The audit's seed and the full size were not repeated.

On 0.6.0, the audit's seed 7712 had no late alert in one run. On [separate 2-core machines](../fleet.md#one-farm-again-for-060) it is still open: field gateways caught up in 30 s, and alerts that were due at the return took up to 20 s.

With [flat reads](../flat-reads.md) and 27 turbines, the 10 s after the return took 29 processor-seconds. Alerts that were due then took 3.0 s (median) and 9.5 s, in one unchecked run on six cores of which a third was withheld. Separate machines were not tried again.

With [those later changes](../backlog-first.md), the audit's seed 7712 had one late alert of 6,268, by 0.33 s. That is one run on five cores, of which a ninth was withheld.
