# held-messenger: an edge with no quorum stayed with an HQ machine that had lost its own

**Found by** an independent test of the ledgers, from reading.

**Cause.** Such a machine ends its farms' connections, but had no list of those from lone edges. The next alert had to wait for its write to fail.

**Fix.** It ends those too.

**Test.** `TestAMachineThatHasLostItsQuorumLetsAMessengerGo` in `internal/hq`.
