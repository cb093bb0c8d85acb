# wallclock-5: edges that start with their clocks behind lose a field gateway's alerts

**Found by** an independent test of the fixes for [wrong clocks](wallclock-1.md). It is older than those.

**How it shows.** After a power cut, all edges come up an hour behind, and are put right 15 s later. A line protocol gateway's backlog, and those 15 s, are acknowledged. Their alerts are never raised, and the true span is `farm_down`.

**Cause.** With no majority to show an edge slow, the gateway's right clock was proved fast, and its samples moved to before the rule began.

**Fix, in part.** Edges whose clocks read over 5 s before their ledger's time prove no source fast, up to a week beyond that time (`field.behind`). That ends when the clocks are put right, or when headquarters' clock shows that it was the ledger which was ahead.

**Cost.** In that second case, a gateway that turns fast meanwhile gets its offset only then.

**Test.** `TestEdgesThatAreBehindTheirLedgerProveNoSourceFast`. The finder's story passes on real processes, with one edge and with three.

**Still open** if the clocks are behind by less than the outage lasted, as those that go on from where they stopped. The ledger's time then shows nothing, and samples are dated that much early. Headquarters' clock could tell, but only once the link is up.
What has no time of its own is dated by the slow clocks in either case.
