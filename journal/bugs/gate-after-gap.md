# gate-after-gap: a gate opens later than its record says

**Found by** the audit, in one run of seed 9104 on the engine of `dde7fac1`, on four cores that a second cluster shared.

**It showed** after a blackout. The record has the pump unknown through 69.2 s and on from then, and the brake over its limit at 69.2, 69.3 and 69.4 s. The alert is dated 69.4 s, and its `without` ends at 69.2 s.
The audit wants 69.2 s. By the record's own spans it would be 69.3 s.

**Cause.** A connection vouched for its first values from their arrival, and the same message's samples are dated before that. This explains the first tick. The second was not explained.

**Fix.** It vouches from its first message's earliest timely sample.

**Test.** `TestAValueIsKnownFromItsConnectionsFirstSample` in `edge/ingest/direct`.
