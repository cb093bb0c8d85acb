# import-retired-backlog: samples of a time in which a sensor was retired were acknowledged, and not shown

**Found by** [a check of imports](../independent-0.6.0-imports.md) on real processes.

A count fell and rose again while a field gateway was cut off. Its backlog then had samples of the retired sensor, which the farm knew again and acknowledged. Records listed that time as `not_in_catalogue`.

**Cause.** A read went by the members of each time (`series.Rates.Read`). The samples were in the log.

**Fix.** Such a time is read a second time, with the sensors that came back later. Their samples are added, and their holes are not, since nothing was due.
A switch gets only its reports there. The farm doesn't restate it, since it may have refused a change.
The import that brings sensors back is noted [as for an id that comes back](import-past-gap.md), so later cuts replace earlier pieces.

| Not chosen | Why |
|---|---|
| Refuse those samples | It throws away what the farm could keep, and MQTT acknowledges them anyway |
| Serve only what arrived after the return, which is late input and needs no note | It compares an edge's clock with the ledger's, and hides what an edge took before it heard of the retirement |
| Always serve retired sensors | A live feed has only the present ones, so it and a later read would differ |
| Go by the present count | Another fall would take samples away again |

A whole row that leaves and comes back was served rightly already, and now has a test.

**Tests.** `TestABacklogOfASensorThatIsBackHasTheTimeInWhichItWasRetired`, `TestABacklogOfARowThatIsBackHasTheTimeInWhichItWasOut`, and those of `series/returned_test.go` and `state/regained_test.go`.
