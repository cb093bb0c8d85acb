# conn-10: a sensor whose tag is `TS` or `Quality` is acknowledged and dropped

**Found by** an independent test of the clients and connectors.

**How it showed.** `TS` was read as the time, and `Quality` as the quality of the whole record.

**Cause.** A record's own keys were taken in any case, without asking the catalogue.

**Fix.** A key is a sensor if the catalogue spells a tag just so, and its value is neither text nor a time.

**Tests.** `TestATagMayBeOneOfARecordsOwnKeys`.
