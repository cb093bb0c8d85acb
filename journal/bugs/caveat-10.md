# caveat-10: A clock that is 10 s slow hides a gated alert, and coverage shows no doubt of that time

**Found by** an independent test of the manual's stated limits.

At 40 s it is missed too, but coverage then says `blind`. Cause: the rule's status (internal/edge/inspect.go) has nothing for inputs whose lags differ.

**Open.** No fix is in force.
