# wrench-1: a farm on 0.4.0 takes a station with no feeder for the whole farm

**Found by** an independent test of the operator's tools. After an upgraded HQ imported a layout, a silent met mast raised a confirmed alert about its farm.

**Cause.** The fix of [judge-6](judge-6.md) gave the mast feeder 0, which only the new release left out of `group by feeder`.

**Fix.** The plan lists the places that it watches, which every release obeys. To hold the rule back from such farms would have left them unwatched.

**Test.** `TestAStationIsOnlyOnTheFeederThatTheLayoutGivesIt`.

**Cost.** None.
