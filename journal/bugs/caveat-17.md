# caveat-17: the turbines' password goes to any server that the layout names

**Found by** an independent run of the manual's stated limits.

**It showed** when an admin at headquarters imported another server's address and fingerprint.

**Cause.** The top of `login.toml` was for every host.

**Fix.** It is for those in `servers.txt`, on the edge. One with no list writes it from the layout that it has when it first needs the password. Requiring the list would have stopped every such turbine at an upgrade.
A turbine that is added later needs a line on each edge, unless the list has its network.

**Test.** `TestThePasswordGoesOnlyToServersThatTheEdgeLists` in `edge/ingest/opcua`.
