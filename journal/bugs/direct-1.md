# direct-1: an edge that was behind brought back an old OPC UA value

**Found by** `TestACounterReachesHeadquartersWhileEachEdgeFails` on an overloaded machine, before any release read turbines. A counter went 143, 141, 144, and the 141 had an edge's time.

**Cause.** An edge that takes over may find that the farm ends with another value than its own. It took that for a pulse whose end nobody had seen, once its messages were published 300 ms after the farm's change, and wrote its own value with no time.
But a connection can be further behind than that, and its messages' times need not show it.

**Fix.** Three messages in a row must also show that the connection has got past the farm's change: each has a later reading, or none at all. A new change on either side begins that again. A missed pulse's end is dated about three messages later than it was.

**Test.** `TestAConnectionThatIsBehindBringsBackNoOldValue` in `edge/ingest/direct`.
