# K38: if only some sensors of a kind stop, the fleet counts them for up to 25 s

**Found by** a trial of the pages.

**Cause.** An edge learns how long each group usually pauses, and not each sensor. So a sensor counts while it has a sample of the last 15 s, and health crosses the link every 10 s unless a whole group has stopped.

**State.** Open, with no fix tried. A shorter reach would call sensors silent whose gateway sends less often than the group's others. Learning each sensor's pause means decoding every entry on the path of alerts.

**Test.** `known/cases/one_of_a_kind_stops_unseen.py`, an expected failure.
