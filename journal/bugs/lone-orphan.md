# lone-orphan: switches are unknown until the next view if an edge dies that the farm had dropped

**Found by** an independent test of clients' records, as its tally-8.

**How it showed.** An edge crawled, and was killed. OPC UA doors were unknown from its death until its restart, though the standby read them throughout, and 11 holds were missed.

**Cause.** It had vouched for the values after the standby, which never heard of that. The farm doubts a dead process's values up to the next that vouches, and a takeover voids only the doubts of its last seconds.
The finder's runs were not traced. An edge that is cut off and then killed gave the same gap in the simulation.

**Fix.** A source stage that finds such a process asks the readers whether a connection has missed nothing since. If so, it has the writer vouch again, waits for that, and logs the doubt together with the notice that voids it.
It is meant not to if the value ends as one that only the dead edge saw, but see [lone-pulse](lone-pulse.md).

That also narrows a [lead](../leads-direct.md): a standby now needs to be a second older than the doubt, and not three.

**Test.** The case `kill` of `TestWhatOnlyAnEdgeThatIsCutOffMissesIsNoGap`.
