# ops-9: retention deleted reviews, which are kept for ever

**Found by** a later test of the operator's tools.

**It showed** when a reviewed alert expired.

**Cause.** Since 0.2.0 a review is part of its alert's row.

**Fix.** Retention moves a verdict and a note to a table of their own. Asking for the alert by its id says that it was deleted, and gives those. They are in no list or export.

**Not taken.** Keeping each reviewed alert: a site that reviews everything could free no space.

**Test.** `TestAFullHeadquartersTakesRetentionAndKeepsReviews`, in `internal/hq`.
