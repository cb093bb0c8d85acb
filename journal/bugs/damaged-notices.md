# damaged-notices: an edge's file of pending alerts had no checksum

**Found by** an independent reading of the storage code.

**It showed** in no run. A bad bit would have shown a wrong alert, or kept the edge from starting.

**Fix.** The file has a checksum. A damaged one is logged and left out: the edges that were in reach have the same notices, and tasks find the alerts again in the logs.

**Test.** `TestADamagedNoticeIsNeverShown`, in `internal/edge`.
