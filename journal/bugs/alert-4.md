# alert-4: one refused recipient stops all mail

**Found by** an independent test of what leaves the system. A server answered 550 to one of two addresses, and the other got 0 of 2 critical alerts.

**Cause.** One message went to all recipients. The library abandons it at any refusal, and it stayed at the head of the queue for a day.

**Fix.** Each recipient has a queue. Dropping a message at a 5xx would have left a full mailbox's 452 blocking the rest, so that was not enough.
What an earlier release queued for all recipients is still delivered.

**Cost.** One connection for each recipient, who no longer sees the others in `To`. A refusal still shows only in the log.

**Test.** `TestARefusedRecipientDelaysNoOther`.
