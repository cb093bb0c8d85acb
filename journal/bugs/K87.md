# K87, K88, K92, K102: four checks that did not match the promises

**Found by** reviews of the checkers, and K102 by the audit's seed 318.

| Check | It was | Now |
|---|---|---|
| K87, `awaitsCause` | An earlier revision's value was not compared while any raw gap was open | The gap must be of a kind that the rule reads, on the alert's farm and turbine, and within the rule's reach before the alert. Promise 5 ties the value only to a complete record |
| K88, `awayAfterWipe` | `edges_away` was accepted if another edge had been away at any time since a wipe | That edge must be away when the farm can last have spoken: within 40 s of the saving, or 30 s before a link that was then down |
| K92, promise 3 in the simulation | The end of any machine's fault began the five minutes again | Only the return of the link, or of HQ's majority, does. Another fault counts only until HQ has the alert: while it stops the edge that showed it, or else for 11.3 s |
| K102, the audit's `late-at-farm` | It counted from a sending to a frozen edge | It counts from the waking, but only for samples that the rule can't do without |

**Left.** A run's record doesn't say when the census had made up for a wipe, so K88's check can't refuse `edges_away` after that.

**Tests.** Three planted faults in `TestPlantedFaultsAreFound`, for K102.
