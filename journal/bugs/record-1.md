# record-1: Sparkplug data that waits for its birth is acknowledged, and then lost

**Found by** a record of clients' requests under faults.

**How it showed.** A bridge moved twice, to an edge that had been frozen or had no quorum. All 50 parked samples were lost, with their alert.

**Cause.** Only a note in the ledger said where they were, and no acknowledgement waited for that. Nothing looked again. A read also counted as whole while both edges with the samples were away, and data was given up after an hour.

**Fix.** Messages and births are found from the logs alone, by any edge, until they have been read: see [the design](../sparkplug-nodes.md). The logs keep them for up to a day. Health and `fleet sensors` name the node meanwhile.

**Test.** `TestParkedDataIsFoundFromTheLogsAlone`.

**Cost.** One more log entry for each birth and death.
