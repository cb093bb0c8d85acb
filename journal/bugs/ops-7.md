# ops-7: a signed-out session worked again when the quorum returned

**Found by** a later test of the operator's tools.

**It showed** when somebody signed in and out at an edge, just as the others were paused.

**Cause.** The session's write timed out, so it was kept on that edge alone, and signing out deleted it only there. The write was committed later.

**Fix.** A session that could not be shared gets another secret. The one in the ledger is known to nobody.

**Not taken.** Writing the deletion anyway: with no quorum, it can be lost while the first write is not.

**Test.** `TestASessionThatIsSharedTooLateStaysEnded`, in `internal/web`.
