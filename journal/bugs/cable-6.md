# cable-6: a new OPC UA session invents a sample of a sensor with a slower clock

**Found by** an independent test of the clients and connectors.

**How it showed.** A controller's times were 30 s behind its server's, which restarted while the oil was hot. A copy of that value, dated by the server, raised a second alert.

**Cause.** Quiet was counted from a sample's source time, so a session's first value seemed long steady, and was asked for at once.

**Fix and test.** Those of [cable-2](cable-2.md): quiet counts from the last publishing.
