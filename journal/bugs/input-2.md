# input-2: Sparkplug data that a bridge queued during a failover is thrown away

**Found by** an independent test of the clients and connectors.

**How it showed.** Mosquitto moved to the next edge, and delivered 58 messages that had only aliases. All were refused, and an alert was missed.

**Cause.** Aliases lived only in one connection.

**Fix.** Such data waits for the rebirth that the edge asks for (`ingest/mqtt/held.go`). The ledger keeps a digest of each device's last birth, and the data is read only if the new one has the same.

**Not chosen:** reading it by the next birth unchecked, which may give values to the wrong sensors; and keeping whole births, which are 15 KB for 500 metrics against a digest's 16 bytes.

**Cost.** Held data is in one edge's memory until the rebirth.

**Tests.** `TestDataThatComesBeforeItsBirthIsReadOnlyByTheSameAliases` and `TestAGapInHeldDataEndsTheValueBeforeIt`.
