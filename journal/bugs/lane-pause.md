# lane-pause: a short pause makes a switch unknown if it is in another lane

**Found by** an independent test of twins and switches, on real processes.

**How it showed.** Two turbines got the same lines, with a pause of 2.7 s. On one, another gateway had sent a sensor of the door's component first, so the door was in that one's lane. `on for 12s` rang only on the other turbine.

**Cause.** To save work, kinds in other lanes were told only of each second's first entry. They saw up to a second more of each pause.

**Fix.** A kind that the gateway has reported is told of every entry, wherever it lies (`field/reported.go`). The ledger has a note of those kinds, since a steady value may have been reported to another edge.

| Not chosen | Why |
|---|---|
| Tell every lane of every entry | Each gateway's messages would go to all of a turbine's lanes, though nearly no switch there is its own |
| Make up for the untold part after a pause | The gateway may return to another edge, or never |
| Let a thinned sign count for its whole second | A pause of 3 to 4 s would pass unseen |

**Cost.** One note for each gateway and turbine that has switches, and a look at it each second. Only a switch in another lane gets more entries.

**Left.** A value that was last reported before the upgrade has no note until its next report.

**Test.** `TestASwitchInAnotherLaneSeesAPauseAsLongAsItIs` failed before.
