# again-11: a will that a goodbye has cancelled blinds its switch

**Found by** an independent test of the fix of [change-8](change-8.md).

**It showed** when a client disconnected properly, and its edge was restarted 20 s later. The door that its will was for became unknown, and a gated alert was missed.

**Cause.** What a connection reports of its will's sensors is bound to its edge's process. Only the will itself ended that.

**Fix.** A goodbye logs a notice that frees the value from that process. At first it also ended any doubt, which was [last-1](last-1.md). One that is read on waking does not, since the client may have a new will elsewhere.

**Test.** `TestAValueOutlastsItsEdgeOnceItsClientHasSaidGoodbye`.
