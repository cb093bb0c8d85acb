# inlet-10: a will with a time raises its alert at the connection's start, and none at the death

**Found by** an independent test of the clients and connectors.

**How it showed.** The alert was dated 15 s before the death, and had cleared.

**Cause.** Only a will's untimed samples were dated by the connection's end.

**Fix.** A will's own time is passed over, since it was written before its connection began.

**Test.** `TestAWillsOwnTimeDoesNotDateIt`.

**Cost.** That time is not kept.
