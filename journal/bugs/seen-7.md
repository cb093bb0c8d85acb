# seen-7: a change to a rule ended its alerts with no warning

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** when a rule with an unacknowledged `clear manually` alert is put on trial, or given another limit.

**Cause.** An alert ends with the condition that raised it, and nothing said so.

**Fix.** A change can be tried first, and its answer counts the alerts that it ends. The page and the command ask. A script is told and not stopped, so that it keeps working.

**Test.** `TestAChangeSaysWhichAlertsItEnds` in `cli`, and one in `pages/test/handover.test.js`.
