# direct-4: a value stayed known for 2 s after its OPC UA server had died

**Found by** `TestAServersRestartIsANamedGap`, in 1 of 15 runs on an overloaded machine, before any release read turbines. A counter's gap began 2 s after the server was killed.

**Cause.** Only the standby had got the server's last messages, and it wrote them 2 s later. A heartbeat's arrival counts as a sign of life, since its own clock may be wrong, and that write's time was taken for the arrival.

**Fix.** For a connection of the edge's own, the arrival is when the message came.

**Test.** `TestALateWriteIsNoSignThatTheServerStillLives` in `edge/ingest/direct`.
