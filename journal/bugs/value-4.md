# value-4: a blackout is given as the silence of a value under a will

**Found by** an independent test of values on real processes. After a blackout of 10 s, values with a heartbeat had `farm_down`, and one under a JSON will had `source_silent`.

**Cause.** A blackout ends the connection that vouches for such a value, so its gap is a doubted one. The farm gave its own reasons to every silence but those.

**Fix.** A doubted gap is `farm_down` while the farm was, and still takes back what was restated. The same run on real processes now says so.

**Test.** `TestADoubtedValueIsTheFarmsGapWhileItWasDown`, in `internal/edge/source`.
