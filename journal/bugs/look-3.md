# look-3: a shelved rule was missing from what is not watched

An independent test of the pages of 0.6.0 in a browser found it. With one rule shelved, Handover said that every turbine was watched by all its rules.

**Cause.** It listed shelves only where they quieted every rule.

**Fix.** Each rule's shelved turbines are a row.

**Test.** That of [look-1](look-1.md), and `TestAHandoverHasEachFarmsAlertsAndAllThatIsNotWatched`.
