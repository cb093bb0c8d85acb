# outside-4: one slow OPC UA node delays the whole turbine, and raises a false silence

**Found by** an independent test with the brokers, controllers and files that sites have.

**How it showed.** A server took 12 s over a Read of one steady node. A sound sensor's alerts came up to 8 s late, and it was confirmed as silent.

**Cause.** No Publish is sent while a Read waits, and the next Read followed within 1 s.

**What failed.** A Read was given up after 0.6 s, the session moved to a new channel, and for 5 minutes quiet nodes got samples from the server's having published no change. That passed the case, also with node-opcua, and was undone when an independent test found two new bugs in it:

- **gauge-1.** A dead device's server may publish nothing, and say so only in a slow Read. The node then had good samples for as long as it was dead, in complete records, and was never silent.
- **gauge-2.** Some servers end a session with its connection. Both edges gave up their Reads at once, and lost 0.7 s of every sensor, and an alert.

**Fix.** The channel has several requests open. Reads, and requests for refused nodes, are made aside, and a Publish waits 0.2 s for them at most. Every Read is awaited, and only its answer gives a sample.
The nodes of a Read that has taken 2 s are asked for apart, in lots that shrink by eight, until the slow ones are found and named.

That was not enough for the finder's server, which takes each connection's requests in turn. There the session moves to a new channel before it leaves the old one, so a server that refuses that loses nothing. The suspects are then asked for in a second session, which is closed when they have mended.

**A second test of the fix** found that 0.5 s, as it was at first, was too soon. Where every Read took 1.5 s, values went stale while all nodes were searched, holds were missed, and one server was asked for 49 sessions. Up to 2 s, values stay fresh with all nodes in one Read. After two searches that find no slow node, there is none for five minutes.
Second sessions also filled a server that allows four, so that a second failover lost 15 s. One is now kept only if two more can be made beside it.

**Not chosen.** A second session for all Reads, from the start. It doubles the sessions that a server must allow, and could take the room of another edge's first.

**Cost.** While a slow node is being found, the steady ones that were asked for with it get no samples: a few seconds, or on such a server up to 10 s for each round of that.

**What is left** is the server's. One that does nothing else during a Read, or takes requests in turn and allows only four sessions, still holds up its notifications. One that takes requests in turn does so once for 2 s, and at each Read that takes less.

**Tests.** `opcua/reads_test.go`, which replaces the expected failure. The finder's script gave six alerts of six within 0.4 s, with Reads of 3 and of 12 s.

Those tests' serial server now allows four sessions for its one client, where it allowed two: with two, the old bug stands, and has no expected failure yet. Their check of each node ends 0.4 s before the present, since a sample that has been read waits that long for its message. It had failed now and then for that alone.
