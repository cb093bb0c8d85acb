# import-retired-backlog: samples of a time in which a sensor was retired are acknowledged, and not shown

**Open. Found by** [a check of imports](../independent-0.6.0-imports.md) on real processes.

A count falls and rises again while a gateway is cut off. Its backlog then has samples of the retired sensor, which the farm knows again and acknowledges. Records list that time as `not_in_catalogue`.
Had the gateway been live, they would have been refused. No rule watched the sensor then, so no alert of that time is lost, but a later window lacks them.

**Cause.** A read goes by the members of each time (`series.Rates.Read`). The samples are in the log.

**What should end it.** Serve a returned sensor's samples of that time. Later cuts must then replace earlier pieces, as [for an id that comes back](import-past-gap.md), or their steps' seals would not match. Refusing them would do only for field gateways.

**Test.** `TestKnownABacklogOfASensorThatIsBackHasTheTimeInWhichItWasRetired` is expected to fail.
