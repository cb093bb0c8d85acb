# check-33: a step after a highest turns a quiet sensor into an alert

**Found by** an independent test of the fix of [check-21](check-21.md), which had made it worse for `outside`. `take highest | difference from` and `| rolling std dev` rang for one quiet sensor.

**Cause.** A doubt's side was followed only through merges.

**Fix.** It is followed through every step, and one that doesn't keep order makes both sides wait.

**Left.** The reference evaluator takes the side from the product, and the oracle has the same rule, so only the scripts check it independently.

**Tests.** The last two scripts of the stages' `missing.txt`.
