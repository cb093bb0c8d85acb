# wire-6: a Go gateway's backlog is acknowledged and dropped after `on change` is edited

**Found by** an independent test of the clients and connectors.

**How it showed.** A fault in a backlog from before the import raised no alert.

**Cause.** That of [caveat-9](caveat-9.md).

**Fix.** The same.

**Test.** `TestASensorThatGetsANewIDIsKeptUnderBoth`.

**Cost.** None more.
