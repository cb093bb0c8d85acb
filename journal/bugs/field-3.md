# field-3: a steady OPC UA value is silent if the server doesn't renew its time

**Found by** an independent test with gateways, controllers and files as sites have them.

**Cause.** An answer to a Read counted only with a new server time. node-opcua gives one, and opcua-asyncio gives that of the last change.

**Fix.** Any answer with the same value counts, and is dated about when it was asked for. See [steady-values.md](../steady-values.md).

**Test.** `TestASteadyValueHasItsSamplesWhateverItsServersTimesAndPace`.
