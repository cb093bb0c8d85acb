# plug-4: a Sparkplug node's last words are never judged if it dies before its rebirth

**Found by** an independent test of the clients and connectors.

**How it showed.** A bridge moved to another edge. Meanwhile the oil overheated, and the node died. The samples were acknowledged, and no alert came.

**Cause.** Data that is parked ([caveat-4](caveat-4.md)) was read only by a new birth, since the ledger had only hashes of the last.

**Fix.** The ledger also has each alias's sensor and type, and the birth's `bdSeq`. A death or birth of the node with that number shows that it had not restarted, so its dead devices' data is read by their last births.

**Test.** `TestTheLastDataOfADeadDeviceIsReadByItsSessionsBirth`.

**Cost.** About 6 more bytes in the ledger for each alias. It would be misread if, within one session, the aliases had changed, that birth had been lost, and the device had then died.
