# relive-5: a will comes before a second connection's change

**Found by** an independent test of an attempt at [keep-3](keep-3.md), which caused it.

**It showed** with a right clock in whole seconds. A gateway had its JSON will on one connection, reported the switch on another, and died 0.5 s later.
The will was dated 1.3 s early, before that change. The switch was unknown for good, and its `off for 3s` alert was missed.

**Cause.** A will was moved back by its connection's lag, and a second more, as far as that connection's own last change. The notice that ended the connection's values kept the farm's time.

**Fix.** As for [relive-1](relive-1.md). We also found that a second client with a will of its own was taken for a later connection, since the log had only the token. It now has the client ([change-8](change-8.md)).

**Test.** `TestAWillFollowsAnotherClientsChangeInWholeSeconds`, in `internal/edge/ingest/mqtt`.
