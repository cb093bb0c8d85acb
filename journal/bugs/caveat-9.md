# caveat-9: after an import, a batch gateway's sensor is acknowledged and dropped

**Found by** a run of the limits that the manual admitted.

**How it showed.** An import moved a sensor to another component. The Go client ran on, and its alert was missed.

**Cause.** The sensor got a new id, and the edge dropped runs under the old one.

**Fix.** Such a run is kept under its own id and its heir's (`ingest/heirs.go`), in backlogs and recalls too. That covers a new component, `on change` and a smaller count. After a change of unit nothing says which unit the program means, so the Go client's `Add` refuses until it looks the sensor up again.

**Test.** `TestASensorThatGetsANewIDIsKeptUnderBoth` and `TestASensorWhoseUnitHasChangedMustBeLookedUpAgain`.

**Cost.** Those samples take twice the room until the gateway restarts.

**Not chosen.** Only having the Go client follow the id. That leaves its backlog, and gateways in other languages.
