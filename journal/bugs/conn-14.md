# conn-14: a sensor that was added while its gateway was connected is not recalled

**Found by** an independent test of the clients and connectors.

**How it showed.** After two lost disks, all sensors came back from the gateway but the new one.

**Cause.** The refill copied the source's kinds when the connection began.

**Fix.** It learns of each new catalogue.

**Tests.** `TestASensorThatWasAddedOnAConnectionIsRecalled`, in `client`.
