# K126: the test of a feed's failover hangs now and then

**Found by** repeated runs of CI: `TestFeedMissesNothingAcrossAFailover` hung in 30 of 1,000 runs at 32 at once.

**Cause.** The test's own. To make its client arrive after 990 alerts, it held the fake backend's lock while it closed the first server.
`Server.Close` waits for the feed's handler, which takes that lock for each heartbeat. No other test closes a server under a lock.

**Fix.** The second server's listener accepts nothing until the alerts are in. The assertions are unchanged. It then passed 1,000 of 1,000 runs at 32 at once.
