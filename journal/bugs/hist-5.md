# hist-5: a switch that an import has just added outlives its gateway

**Found by** an independent check of clients' records against the promises.

**It showed** when a gateway died 8 s after an import added a door. Its value stayed good for ever, `silent` never rang, and snapshots were complete.

**Cause.** Once a minute, each report-on-change kind is told that it follows its gateway's periodic samples. A new kind had not been told yet.

**Fix.** They are also told with the first periodic sample under each catalogue.

**Test.** `TestASwitchThatAnImportAddsFollowsItsGatewayAtOnce`.
