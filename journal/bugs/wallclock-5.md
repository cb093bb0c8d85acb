# wallclock-5: edges that start with their clocks behind lose a field gateway's alerts

**Found by** an independent test of the fixes for [wrong clocks](wallclock-1.md). It is older than those.

**How it shows.** After a power cut, all edges come up an hour behind, and are put right 15 s later. A line protocol gateway's backlog, and those 15 s, are acknowledged. Their alerts are never raised, and the true span is `farm_down`.

**Cause.** With no majority to show an edge slow, the gateway's right clock was proved fast, and its samples moved to before the rule began.

**Fix, in part.** Edges whose clocks read over 5 s before their ledger's time prove no source fast, up to a week beyond that time (`field.behind`). That ends when the clocks are put right, or when headquarters' clock shows that it was the ledger which was ahead.

**Cost.** In that second case, a gateway that turns fast meanwhile gets its offset only then.

**Test.** `TestEdgesThatAreBehindTheirLedgerProveNoSourceFast`. The finder's story passes on real processes, with one edge and with three.

**A second fix,** for clocks that are behind by less than the outage lasted, as those that go on from where they stopped. The ledger's time then shows nothing, but each new connection brings headquarters' into the ledger.
After a blackout, a source that is no further ahead than that is not proved fast (`edge/hqclock.go`). A write that would prove one waits for it, until its edge has run for 6 s.
`TestEdgesThatAreBehindHeadquartersProveNoSourceFastThatAgreesWithIt` is for the rule. The finder's story with 12 s passes on real processes, with one edge and with three. The wait has no test of its own.

**Its cost.** A gateway that turned fast during a blackout waits up to 6 s. If headquarters' clock is ahead just then, one that is less far ahead gets no offset until the edges restart.

**A third fix.** That wait decided whether a record was true. If headquarters came later, samples were dated early and called `estimated`, which allows for only 2 s.
An edge that goes on without headquarters' time, or against it, now notes that in the ledger, and any edge ends the note once its clock agrees. Up to then, samples are `unverified` if their offset was set meanwhile (`source/measured.go`), and so are their alerts.
The wait now only saves that mark. `TestOffsetsAreUnverifiedUntilHeadquartersHasCheckedTheEdgesClocks` plays the other world, in which the gateway has turned fast. On real processes, the story's two early alerts and their records have the mark.

**Its cost.** A gateway that truly turned fast in a blackout is `unverified` until the link is up, or for as long as headquarters' clock is wrong. The mark is not taken back: a clock that was slewed right looks as if it had always been.

**Still open.** Those samples and alerts stay that much early, and the story shows it as `unlinked`. Where they come to lie on the outage's backlog, the two runs are merged. What has no time of its own is dated by the slow clocks in any case.

| Not built | Why not |
|---|---|
| Prove no source fast until the link is up | A gateway that has truly turned fast gives the same input, and would be misdated instead |
| Move the samples back when the edges' clocks step forward | That is the evidence that parts the two. But a move goes by arrivals, which the slow clocks have stamped, so it needs those mended too |
| Mark the entries in the log | A look works out each mark again, and would drop this one. It would also miss the backlog that the look moves |
