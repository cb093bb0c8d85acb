# ci-doctor: `doctor` stops a service that is just starting

**Found by** a full run of the tests, in `TestRelease/a_rolling_restart_misses_no_alert`.

**It showed** once: headquarters stopped at its start with "address already in use", while the test ran `doctor` as the runbook says. My first guess was another test on the same port.

**Cause.** `doctor` told whether the service runs by listening on its ports for an instant.

**Fix.** On Linux it only binds, which fails beside a listener and holds up nobody. Dialling the ports would have been counted as gateways' failed handshakes.

**Test.** `TestLookingAtAPortStopsNoServiceFromStarting`.
