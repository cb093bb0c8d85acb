# outside-4: one slow OPC UA node delays the whole turbine, and raises a false silence

**Found by** an independent test with the brokers, controllers and files that sites have.

**How it showed.** A server took 12 s over a Read of one steady node. A sound sensor's alerts came up to 8 s late, and it was confirmed as silent.

**Cause.** No Publish is sent while a Read waits, and the next Read followed within 1 s.

**It is open.** A node with `yes` or `no` under `on change` is never read that way. Asking again for a refused node is in the same loop.

**What failed.** A Read was given up after 0.6 s, the session moved to a new channel, and for 5 minutes quiet nodes got samples from the server's having published no change. That passed the case, also with node-opcua, and was undone when an independent test found two new bugs in it:

- **gauge-1.** A dead device's server may publish nothing, and say so only in a slow Read. The node then had good samples for as long as it was dead, in complete records, and was never silent.
- **gauge-2.** Some servers end a session with its connection. Both edges gave up their Reads at once, and lost 0.7 s of every sensor, and an alert.

**Still to try.** Reads on a second session, in a goroutine of their own, always awaited. The slow node must be found and asked for apart, or the other steady nodes are silent with it. A server with no room for that session needs today's way.

**Test.** `TestKnownASlowReadHoldsUpNoNotification`, an expected failure.
