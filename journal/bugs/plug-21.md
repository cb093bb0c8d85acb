# plug-21: with fixed aliases, a bridge's move gives samples to the wrong sensor

**Found by** an independent test of the clients and connectors.

**How it showed.** An import mended a tag after a node's birth. When the bridge moved, the oil's samples were served as the nacelle's, or were refused. So was a heartbeat that came by alias.

**Cause.** The ledger's summary of a birth had each alias's sensor at that time, and not its name. The clerk was to replace it with the birth in the logs, but looked only if something waited.

**Fix.** The ledger also has a roster: the birth's names, aliases, types and templates (`mqtt/roster.go`). A name is looked up when it is read.
A birth that 0.6.0 took has no roster, so its data waits for the clerk. That goes by the birth in the logs, or else by the catalogue's name that gives the summary's hash, and only then by the summary's sensor.

| Other option | Why not |
|---|---|
| Names in the summary | 0.6.0 could not read it |
| Log the birth again every few minutes | A bridge may be away for longer than the logs keep it |

**Tests.** `TestAnAliasMeansItsNameInTheBirthAndThatWhatTheCatalogueSays` and `TestFixedAliasesAreReadAtOnceThoughTheLogsHaveDroppedTheBirth` failed before.

**Cost.** One more note for each device, which changes only when its metrics do. Both notes are now compressed.

**Left.** A birth that 0.6.0 took, and that the logs have dropped, still goes by its sensor of that time if no tag is spelled just as its metric is.
