# caveat-13: a false drop in a total of totals, and a false clear in a short window

**Found by** an independent test of the manual's stated limits. A total of totals fell by 2,800 kW when one turbine left as another returned.
With `rolling max 1s` and `clear after 1s`, a hot probe that fell silent cleared its alert, and rang again on its return.

**Cause.** The low and high results fill in both ends of a change alike, so a member that left cancelled one that came. That was corrected only where nothing but `rolling` steps lay between.
And a member left a window of under 3 s before the roll call took it for missing.

**Fix.** While one member of any earlier total has left and another has come, the low change starts from the high result, and the other way round (`rule/stage/handover.go`).
A merge in a window under 3 s counts values in force, so a member leaves it only once it is stale.

Two other ways were rejected on paper. Always to cross the results would let one dead turbine blunt a rule for good. To call a member missing as it leaves the window would hold a `below` back for a minute after two dropped samples.

**Test.** The last three scripts of `rule/stage/testdata/scripts/missing.txt`, and random rules against the reference.

**Cost.** During such a swap, a true drop must also exceed what every absent member could add. A short merging `rolling mean` or `rms` no longer rests while its samples cross the limit. Such rules get a new version at the upgrade.
