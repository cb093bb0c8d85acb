# warden-3: a rule that took a removed one's name by a rename rang no webhook

**Found by** an independent test of headquarters' guards and outputs.

**How it showed.** A better rule was added under a working name, the old one was removed, and the new one got its name. The webhook still had only the removed rule.

**Cause.** Only an added rule could be an heir. Removing a single rule looked for none.

**Fix.** Any change that gives a rule a removed one's text, or a name that this has had, makes it an heir. A removal passes to newer rules that have those already, as when the old rule was first renamed to make way.

**Test.** `TestAWebhookPassesToARuleThatTakesARemovedOnesPlaceInSteps`.
