# alert-5: one closing of `only while` blinds `take highest` with `below` for a minute

**Found by** an independent test of rules and the catalogue, on real processes.

**Cause.** All members leaving at once was a jump with no bound, which stayed after they were back.

**Fix.** Such a jump counts only while some member is still missing. That mends a gateway's outage too. The reference evaluator and the checker's arithmetic were changed to match.

**Tests.** Two scripts in `missing.txt`.
