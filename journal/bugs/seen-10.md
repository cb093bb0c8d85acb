# seen-10: three untrue wordings

**Found by** a trial of the pages and checks, as an operator would use them.

**It showed** when a copied rule is started unchanged ("Running"), when a farm's alert is counted as a turbine, and when the command, the page and a mail name different first alerts of a tie.

**Cause.** The page ignored the answer's `unchanged`. A missing turbine counted as one. Each broke ties in its own way.

**Fix.** The page says that nothing was added. Ties go by id everywhere.

**Test.** Two in `pages/test`, `TestALaterFaultIsNotFoldedIntoAFlood` in `cli`, and `TestATieIsLedByTheAlertThatTheAPIListsFirst` in `hq/hook`.
