# ledger-route: a leader with no route kept the lead if the edges with one were slow

**Found by** an independent test of the core, as a lead.

**How it showed.** In the simulation, with syncs of 0.5 s, no alert reached headquarters.

**Cause.** The lead was offered only to an edge that had synced within 0.3 s.

**Fix.** Once each fellow has had its turn, a slow one will do. That alone still failed in six runs of eight, as Raft ends an offer after 0.5 s. So such an offer is renewed for 4 s, in which the ledger takes no entry.

**Test.** `TestTheOnlyEdgeWithARouteHasASlowDisk` in the simulation.
