# tools-11: the upgrade from 0.1.0 rang a group's lasting alert again

**Found by** a later test of the operator's tools.

**It showed** when an import had added a turbine, which did not send yet, during a feeder's alert.

**Cause.** The converted alert went to a task of the newer catalogue, with the members that it could end without as they were under the older one. So the episode waited for the new turbine, went unchecked, and rose again.

**Fix.** The conversion excuses the members that are new since the episode rose, as an import does today.

**Test.** `TestAnEpisodeMayEndWithoutATurbineThatWasAddedDuringIt`, in `internal/edge/upgrade`.
