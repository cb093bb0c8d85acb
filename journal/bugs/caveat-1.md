# caveat-1: A record stays complete without a sample that came 30 hours late

**Found by** an independent test of the manual's stated limits.

A real alert's record is complete. A door's change from its minute gets 204. No revision comes, and health says nothing. At 20 hours, revision 2 comes in 3 s.
A fault in such a backlog raises no alert (3 of 3). Health does name that one, but the rule's coverage shows no doubt.
Cause: `applier.report` (internal/edge/state/late.go) clips the span to `LateLimit`. `missesSomeRule` warns only for kinds that a rule reads.

**Open.** No fix is in force.
