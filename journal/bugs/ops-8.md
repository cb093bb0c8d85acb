# ops-8: a full HQ refused the retention that would have made room

**Found by** a later test of the operator's tools.

**It showed** below half the reserve of free space. Revoking a token was refused too.

**Cause.** Only batches that delete could use the reserve.

**Fix.** Changes of the policy and of access may too. A new retention is applied within a minute, where it could take an hour.

**Test.** `TestAFullHeadquartersTakesRetentionAndKeepsReviews`, in `internal/hq`.
