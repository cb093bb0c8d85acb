# K21: a QoS 2 message with no time counts twice if its first copy is on edges that are away

**Found by** reading the code.

**Cause.** The resend's name is looked up in the logs that are in reach.

**No fix is possible when it arrives.** To the edges in reach, a resend whose first copy never came and one whose first copy is on edges that are away are the same. Dropping it loses the one, and keeping it doubles the other.
Refusing it until those edges return would stop that gateway's alerts for as long.

**Fix.** The doubt is logged with the resend (`field/copies.go`). Any edge decides it once all the logs can be read, and voids the second copy's samples. So it does for a first copy that a frozen edge reads on waking. A report-on-change value is also logged again with its first time, since a carry may have only the second.

**Test.** `TestAResendWithNoTimeCountsOnceWhenTheEdgesWithItsFirstCopyReturn`.

**Cost.** One look through an hour of a kind for each turbine that had such resends. Records of that time get a revision.

**Meanwhile, the record says so.** Such samples, and the alerts that they raise, have the timing `arrival`: they may include resends.

`TestUntimedSamplesSayThatTheyMayBeResends` plays both histories.
