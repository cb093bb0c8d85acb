# stage-135: after a restart or a review, an alert forgets that it waits for a missing member

**Found by** the stages' random rules, in 1 of 600 on the change of a merge, and by seed 31000006 of the simulation.

**It showed** as an alert that was "checked" again 10 s too soon. In the seed, a member returned with a new fault, which rang, and a review after a blackout withdrew that true alert.

**Cause.** An alert stays "no longer checked" for as long as a member is missing, once its value has been back. That can outlast any warm-up. The ledger had the flag as it is now, and not as it was when a run begins.

**Fix.** The ledger keeps the spans in which such an alert was unchecked (`flow/waited.go`). A run that begins in one takes that as given, a review stops only where it agrees on it, and an heir begins anew if it changes at the boundary.
To keep the present flag through a warm-up was dropped on paper: it may be of a later time, and would invent an alert.

**A second fix.** An alert keeps its last 32 spans, and has none from before the upgrade to 0.3.0, so a review from before those still withdrew the next alert.
That alert is itself the evidence: it was confirmed, and is no graver than its episode. Just before its time the run now takes the episode for waiting, if a member is still missing, and so finds the alert by its own samples.
A fault that only late input shows in a dropped span can still be missed, so that time is declared unjudged. To keep every span would make each revision of a flapping alert longer than the last.

**Tests.** `TestAFaultBehindAMemberThatLeftLongAgoSurvivesAReview`, the two `TestAFaultBehindAMissingMember…`, seed 135 of `TestRandomRulesOnTheChangeOfAMerge`, and the simulation's seed in `once_failed.txt`.
