# outside-4: one slow OPC UA node delays the whole turbine, and raises a false silence

**Found by** an independent test with the brokers, controllers and files that sites have.

**How it showed.** A server took 12 s over a Read of one steady node. A sound sensor's alerts came up to 8 s late, and it was confirmed as silent.

**Cause.** No Publish is sent while a Read waits, and the next Read followed within 1 s.

**Fix.** A Read is given up after 0.6 s, and the session moves to a new channel, since a server may serve one request at a time on each. For 5 minutes, quiet nodes then get their samples from the server's having published no change, and are named.

**Not chosen.** Reads on a second session. Small servers have room for few, and the other steady nodes would still be silent while the slow one was searched for.

**Cost.** A new channel, and a delay of about 0.7 s, every 5 minutes while Reads are slow. The warning names all the quiet nodes, not just the slow one.

**What failed.** At 0.5 s it tied with a test whose Read takes just that long, and which is right to expect an answer.

**What is left.** Asking again for a node that the server has refused also holds up notifications, if the server is slow over that. It has no limit, since such a node might then never be read.

**Test.** `TestASlowReadHoldsUpNoNotificationAndSilencesNoSteadyNode`.
