# copies-2: `fleet retire` took the only copy while a replacement was filling

**Found by** independent tests of storage and of the operator's tools.

**It showed** when an edge was retired just after another had got a new disk. `doctor` was content, samples were lost, and the record blamed the source.

**Cause.** The guard knew of edges that were down and of earlier retirements, and not of what disks held.

**Fix.** An edge may go only when the [census](../census.md) has found all its entries on another disk. One that is down may go only if it is the sole disk missing since the last census. `join --replace` asks the farm the same through HQ. If the farm doesn't answer, see [check-3](check-3.md). It costs a refusal until copying ends, which takes over an hour for a full log.

**Test.** `TestWhatAStandInHeldIsCopiedAgain` and `TestAnEdgeThatIsDownMayGoOnlyIfTheRestHaveItsEntries` in `internal/edge/keep`, `TestAnEdgeWithTheOnlyCopyIsNotRetired` in the simulation, and `TestAWorkingEdgeIsNotReplacedWhileAnotherIsDown` in `internal/cli/install`.
