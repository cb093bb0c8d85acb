# api-5: a sign-in link that works once gives a session at each machine

**Found by** an independent test of what leaves the system: a link that was opened at three machines at once gave several admin sessions.

**Cause.** Each machine read the link from its own copy, and then deleted it with a write that succeeds however often it is made.

**Fix.** The write also stores a mark with a random value, and does nothing if the link has one. Only the machine that then reads its own value starts a session. The mark expires with the link. A headquarters machine of an earlier release looks for no mark, so this holds once all are upgraded.

**Test.** `TestALinkIsRefusedByAMachineThatStillSawIt`, and `TestOnlyTheFirstWriteOfANewRecordCounts` for the archive.
