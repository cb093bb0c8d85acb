# chore-8: a rename by `rules apply --prune` left the rule's webhook quiet

**Found by** an independent test of the operator's tools.

**How it showed.** A webhook had `--rule`. After the rule's name was changed in its file, a critical alert reached nobody.

**Cause.** A new name makes a new rule, and the webhook kept the old id.

**Fix.** A removed rule's webhooks pass to the rules that are added in its place (`internal/web/rules/heirs.go`).

**Test.** `TestAWebhookFollowsARuleThatIsRenamedOrPutBack`.
