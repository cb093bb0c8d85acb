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
Second sessions also filled a server that allows four, so that a second failover lost 15 s. One was then kept only if two more could be made beside it, which left the old bug on a server that allows the manual's four.
Now one more is enough. One of the two edges gets a second session there, and writes what the other is late with. The fourth is for a successor. An edge that finds no room tries again after 30 s, when a dead edge's have ended, and then less often.

**Not chosen.** A second session for all Reads, from the start. It doubles the sessions that a server must allow, and could take the room of another edge's first.

**Cost.** While a slow node is being found, the steady ones that were asked for with it get no samples: a few seconds, or on such a server up to 10 s for each round of that.

**What is left.** That search can raise a false silence of a few seconds for the steady nodes. To list it as [held back](held-silence.md) would put off all of the turbine's true silences for as long as it lasts, which is minutes behind a dead device.
A server that does nothing else during a Read still holds up its notifications. One that takes requests in turn does so once for 2 s, at each Read that takes less, and for as long as dead edges' sessions fill it.
With two edges killed 14 s apart, three of five such turbines missed a hold on a steady node, and two had a gap of 0.3 s in a switch. No periodic sensor had one.

**Tests.** `opcua/reads_test.go`. The finder's script gave six alerts of six within 0.4 s, with Reads of 3 and of 12 s. A later one passes with four sessions.
`TestKnownTheSearchForASlowNodeSilencesNoOther` is an expected failure.

Those tests' serial server allows their one client three sessions where a second must be had, and two where it must not. Their check of each node ends 0.4 s before the present, since a sample that has been read waits that long for its message. It had failed now and then for that alone.
