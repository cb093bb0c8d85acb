# view-7: a try misses spikes that the trends show

**Found by** an independent trial in a browser.

**Cause.** Any step made a try go by means, and "possible" ignored a `for`.

**Fix.** A highest or lowest value goes by the extremes. A period is possible only at the end of a run as long as the `for`.

**Test.** `TestSpikesAreAlertsOnlyOfRulesThatCouldSeeThem`.

**A second reader** found that the run was then too long. A window keeps a sample on into the next period, so one period can meet `rolling max 4 min | ... for 12 min`, which was called impossible. The same test has that.
