# look-9: keys that were typed ahead were dropped

An independent test of the pages of 0.6.0 in a browser found it.

**Cause.** Keys did nothing during a save or a load. After a save, a draft went by the review from before it.

**Fix.** Keys wait their turn, also for the next alert's page, and are dropped only where the page shows why it has stopped. A save fetches what it has saved.

**Test.** `pages/test/slips.test.js`, which holds the replies back.
