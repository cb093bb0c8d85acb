# K21: a QoS 2 message with no time counts twice if its first copy is on edges that are away

**Found by** reading the code.

**Cause.** The resend's name is looked up in the logs that are in reach.

**No fix is possible when it arrives.** To the edges in reach, a resend whose first copy never came and one whose first copy is on edges that are away are the same. Dropping it loses the one, and keeping it doubles the other.
Refusing it until those edges return would stop that gateway's alerts for as long.

**Not tried.** Once they are back, the later copy could be voided, as a misdated one is. That would revise complete records, and needs an hour's look through the logs at each return.

**Test.** `TestKnownANamedResendCountsOnceWhileItsFirstCopyIsAway`, an expected failure.
