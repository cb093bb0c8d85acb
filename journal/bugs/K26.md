# K26: a confirmed `silent` alert is withdrawn when an edge that heard the gateway returns

**Found by** the simulation (seed 5638), whose check was then given an excuse, and by an independent check of clients' records. One cut-off edge was enough.
The same fault made `TestWhatOnlyAnEdgeThatIsDownHasHeardIsNoSilence` fail in 9 of 400 runs (K128).

**Cause.** A gateway may reach any edge, and waits for its answer. The others called that silence, and confirmed it. Only a time with no quorum was held in doubt,
and only from the moment that the ledger noted the standstill. In K128 a task confirmed what it had found meanwhile, in the very command that made the ledger note it.

**Fix.** Each edge's report, once a second, says up to when it has told of all that it heard. A silence is confirmed only when every edge has got past it.
Until then it is provisional, and names that span in `without`. After 60 s of an edge's absence it is confirmed with that `without`. The excuse is gone from `canBeSurprised`.

**What the excuse had hidden.** Without it, seed 14011 failed in 12 of 14 orders. A budget of zero had dropped a gateway's first copies, and its resends, which came minutes late, were read as silences.
Where a log has lost a span and only late copies are left, the times of arrival now count as lost too.

**Cost.** For the first minute that any edge is away, `silent` alerts are provisional. They are raised no later. A report and the ledger's state each have one more field.

**On the edge's return,** each silence of the last hour that was confirmed without it is judged again, and loses that `without`. Older ones keep it, which is true: the logs may no longer have their samples.

**Tests.** `TestSilenceIsNotVouchedForWhileAnEdgeMayHaveHeardTheGateway`, `TestASilenceNamesNothingOnceEveryEdgeHasAccountedForIt`, seed 14011, and every other seed.
