# K21: a QoS 2 message with no time counts twice if its first copy is on edges that are away

**Found by** reading the code.

**Cause.** The resend's name is looked up in the logs that are in reach.

**No fix is possible when it arrives.** To the edges in reach, a resend whose first copy never came and one whose first copy is on edges that are away are the same. Dropping it loses the one, and keeping it doubles the other.
Refusing it until those edges return would stop that gateway's alerts for as long.

**Not tried.** Once they are back, the later copy could be voided, as a misdated one is. That would revise complete records and withdraw confirmed alerts, and needs an hour's look through the logs at each return.
Reading can't drop it either: a message's name is kept only with its first kind, and a reader sees one kind, and only 8 s back. The copy has the same values, and comes before its gateway's later changes, so no switch ends up wrong.

**The record says so.** Such samples, and the alerts that they raise, have the timing `arrival`: they may include resends.

**Test.** `TestUntimedSamplesSayThatTheyMayBeResends` plays both histories.
