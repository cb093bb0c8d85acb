# seed-78000925: a silence is `not_dated` for samples that can't belong in it

**Found by** a sweep. A record's first revision gave `not_dated` from 2.2 to 7.1 s, where a Sparkplug node with a right clock had been silent.

**The record was untrue.** The node's flush of 0.1 s came in parts, so its stamps did go back, by 3.2 s. The same flush ended on time, so those samples could belong no later than that.
The next flush came at 5.1 s and ended at 2.2 s, where the silence began. The farm took any entry that was not on time for the slow clock running on, whatever had come before it.

**Wrong guesses.** That no stamps had gone back, as the check's words suggest, and that `keepUndated` had kept a stale reason. A print of the pulls showed that the primary gave it afresh each second.

**Fix.** Late entries widen the room only until each sensor that went back has been on time again (`series.OnTimeAgain`). One that goes back once more opens it again.
Going by entries' spans would need no decoding, but it takes a gateway that sends kind by kind for one that goes back. That was not tried.

**Test.** `TestLateSamplesKeepADoubtsRoomOpenOnlyUntilTheirSensorIsOnTime` fails without it. No check was changed.
