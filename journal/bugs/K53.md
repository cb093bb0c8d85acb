# K53: a crash between a change and its audit entry lost the entry

**Found by** the authors, as a known limit.

**It showed** only by reading: the entry was a second write.

**Cause.** Most entries' words are known only once the change has been made.

**Fix.** Each batch or ledger command that a request makes carries an entry with who, when and the route. The words then replace it. Retiring an edge changes the ledger's members, which can carry no entry, so that one can still be lost.

**Test.** `TestAChangeIsStoredWithItsAuditEntry`, in `internal/hq`.
