# lone-disk: what only one edge had of a lost quorum passes for kept, and then for a silence

**Found by** an independent check of clients' records, under random faults. Release 0.6.0 has it too.

**How it showed.** Two edges of three were down for 35 s, and Sparkplug nodes went on sending to the third at QoS 0. Its disk was lost 2 s after the others' return.
Alerts had been confirmed with no `without`, and were then withdrawn. Records called the lost 13 s `source_silent`.

**Causes.**

- An entry that finds no second disk in 20 s is left to the census. But its turbine counted as secure again as soon as any later entry had two disks.
- A read takes one edge that is away, or one new disk, for no loss. So the hole was the source's, and alerts were judged again on it.

**Fix.** An edge vouches for no input of a turbine while it has such entries of it, unless no disk has room for them (`hasUnkept`).
And the ledger already showed which edge had any: its audit stays short of them. A read now takes that part of a time without a quorum as `edges_away` while that edge is away (`State.KeptSingly`).
If it returns with a new disk, that notes the span as `copies_lost` before its first report. No format has changed.

**Cost.** After a lost quorum, that edge's alerts are provisional until its census has copied those entries, which took under 5 s here. If an edge that had only restarted goes again in that time, a source's own gap within the outage gets those reasons too.

**Not covered.** An edge that was cut off from a farm which kept its quorum: see [K1](K1.md). Nor one that is retired before it returns, whose span is then the source's again.

**Tests.** `TestInputIsNotSecureWhileAnOlderEntryHasOneDisk` and `TestAReadKnowsWhatWentWithTheOnlyEdgeThatRan` both failed before. The finder's story failed before on real processes, and passes: the span is `copies_lost`, and the alerts stand with `without`.
