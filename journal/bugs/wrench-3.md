# wrench-3: a rename in two steps left the rule's webhook quiet

**Found by** an independent test of the operator's tools.

**How it showed.** `rules apply` added the renamed rule, and a second run with `--prune` removed the old one. The pager heard of neither.

**Cause.** The fix of [chore-8](chore-8.md) looked only at rules that the same edit adds.

**Fix.** If it adds no heir, newer rules in force count, if they are alike and as severe.

**Test.** `TestAWebhookFollowsARuleWhoseHeirWasAddedFirst`.
