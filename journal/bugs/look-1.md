# look-1: a farm on which no rule could ring was shown as watched

An independent test of the pages of 0.6.0 in a browser found it. With the only rule's sensor dead, Fleet had a green Yes, and Handover counted no farm.

**Cause.** Fleet went by which rules cover a turbine, Handover by the rules' reports, and the states at a broker by a third reckoning. This is the kind of view-1 and view-2 again.

**Fix.** `notWatched`, in `internal/web/unwatched.go`, is the one reckoning. The fleet's answer lists `blind_turbines`, and a farm that has no others gets an outage, and so the banner.

**Test.** `TestATurbineIsCalledWatchedJustIfAFaultThereRings` draws dead sensors, shelves, gates and scopes, asks, and then gives every turbine every fault. 20 of its 24 seeds fail without this fix and look-3's.

**Cost.** A farm whose only rules wait for a window, or for an `only while`, has the banner meanwhile. A silent turbine counts as not watched even under a rule about silence.
