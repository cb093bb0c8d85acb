# caveat-10: Two field clocks that differ can hide a gated alert, unmarked

**Found by** an independent test of the manual's stated limits.

At 40 s it is missed too, but coverage then says `blind`. Cause: the rule's status (internal/edge/inspect.go) has nothing for inputs whose lags differ.

**Open.** No fix has been tried.
