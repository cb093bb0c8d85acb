# plug-24: declaring a twin makes the farm forget a Sparkplug node's birth

**Found by** an independent test of the clients and connectors.

**How it showed.** After `--twin yes`, each bridge's next connection had no birth. Its data waited for good, or was acknowledged and refused.

**Cause.** A twin's client is followed under a key of its own, and births were looked for only under that. The same held for a new client id, for `--twin no`, and for data that was parked under a key which then got no more births.

**Fix.** A device's roster ([plug-21](plug-21.md)) is the same for all its keys. A twin's births are also logged under one key for all its clients, and stand in where a key has none (`mqtt/kin.go`). A new client goes on from the numbers that were logged before the declaration.

**Not chosen.** The ledger's last birth alone. The other leg may already have brought the very birth that a queue leads up to, which would then agree with itself.

**Tests.** `TestANodesBirthsCountWhateverItsKeyWas` failed before. `TestANewLegsQueueIsNotReadByALaterBirth` guards the other side.

**Cost.** A twin's births are logged twice.
