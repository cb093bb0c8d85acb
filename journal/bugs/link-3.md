# link-3: notes on a storm broke every connection

**Found by** an independent test of the API and other outputs.

**It showed** after 33 notes of 2,000 characters on 300 alerts: headquarters refused its own batch of 36 MB and ended the connection, every 8 s.

**Cause.** Batches and messages were counted in rows, and notes can make a row 400 kB.

**Fix.** Every batch of rows at headquarters ends at 2 MB: alerts, actions, reviews, shelving, reopening, records and retention. A farm's message of alerts ends at 4 MB before compression, and an entry of actions in its ledger at 1 MB. Alerts with over 512 bytes of notes go behind other alerts, one message a round trip, each as it last was.

**Tests.** `TestAlertsWithManyNotesAreStored` and `TestNotesOnAStormCrossInBoundedMessages`.
