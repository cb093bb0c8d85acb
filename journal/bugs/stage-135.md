# stage-135: after a task restarts, an alert is "checked" again too soon

**Found by** the stages' random rules, in 1 of 600 on the change of a merge.

**Cause.** An alert stays "no longer checked" for as long as a member is missing, once its value has been back. The ledger has that flag, and not its time, so a warm-up works it out again.
Here the value was back only in the warm-up's first seconds, while its windows were filling. The flag was lost, 10 s before the member returned. A fault among the others in those 10 s would have raised no alert of its own.

**State.** Open. To keep the ledger's flag through those seconds was dropped on paper: it may be of a later time, and would then invent such an alert. The ledger would have to keep when the flag was set.

**Test.** The seed is an expected failure in `known/INDEX.txt`.
