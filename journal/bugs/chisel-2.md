# chisel-2: one slow OPC UA Read stops steady values for 30 s

**Found by** an independent test of the latest fixes, with node-opcua.

**How it showed.** After a Read of 3 s, a steady state was falsely silent, and a rule that it gates missed its alert. Reads of 0.3 s each broke its holds.

**Cause.** The edge waited ten times as long as its last Read had taken, with no bound. A value is stale after 3 s.

**Fix.** It waits for a second at most.

**Cost.** Notifications wait during a Read, so those of a server that always reads slowly wait more often.

**Test.** `TestASteadyValueOutlastsASlowReadAndANodeThatIsFarBehind`.
