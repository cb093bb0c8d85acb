# carried-pulse: a carry dropped the last of two pulses with one time

**Found by** the property that a carry stands in for what came before, at story 2204.

**It showed** as a report-on-change value that was unknown once a carry had replaced its samples, and known without the carry.

**Cause.** One message said "off, on", and a second "on, off, on" for the same time. The second's first sample is a resend, so a carry had only its "off, on". Read again, that passed for a resend of the first message. The value then belonged to the first message's gateway, which had gone silent. The product was wrong, and the test right.

**Fix.** A carry has the whole of each message that has a kept sample at the last time. Its format is the same.

**Test.** `TestACarryKeepsAPulseThatOverlapsTheOneBefore`, in `internal/edge/series`. The property holds on 5,000 stories.
