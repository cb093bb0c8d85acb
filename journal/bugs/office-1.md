# office-1: one edge's bad disk silenced a cut-off farm's own receivers

**Found by** an independent test of the API, access and webhooks, and again as trace-4 by one of the core.

**It showed** with three edges, the first one's disk full or hung, and the link down. The other two showed three alerts, and the receiver got none.

**Cause.** An edge left each alert to any edge with an earlier name that answered. That one's ledger stood still, so it never had the alert. One that alone could not reach the receiver kept its turn too.

**Fix.** An answer lists the alerts that the edge would tell, and says whether its last message failed. An alert is left only to an edge that has it, and has not failed. Since two edges may then both want to send, each says so first and asks once more. Edges are asked side by side, for 2 s.

**Test.** `TestAnEdgeThatAnswersButCannotTellLosesItsTurn` in `edge/receivers`.

**Not chosen.** Taking over after a wait would be late in every case, and would send twice beside a slow mail server.

**Cost.** A second round of questions for each message. Edges of 0.4.0 can't read the answer, so a receiver may be told twice during an upgrade.
