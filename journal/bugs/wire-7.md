# wire-7: a pager with `--rule` goes quiet after `rules apply --prune`

**Found by** an independent test of the clients and connectors, and as chore-8 by one of the operator's tools.

**It showed** when a rule was renamed in its file, or left out of one apply. A critical alert then paged nobody.

**Cause.** A webhook names rules by id, and the rule had a new one.

**Fix.** A new rule gets the webhooks of a removed one with its name or text. Within one apply, reading the same sensors is enough, so an unrelated new rule on those may page too. A webhook whose rule is removed with no such heir is still quiet, with no warning.

**Test.** `TestAWebhookFollowsARuleThatIsRenamedOrPutBack` in `web`.
