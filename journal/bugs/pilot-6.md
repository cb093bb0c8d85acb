# pilot-6: a try on verdicts drops a fault whose snapshot can't show the hold

**Found by** an independent pilot, and a test of the pages (screen-12). `above 95 for 40s` was said to drop the very fault that it had raised.

**Cause.** Any text that was warm by 15 s after the alert was judged, and no alert meant dropped.

**Fix.** Dropped needs evidence: the windows are full by the alert's time, and each time beyond the limit begins and ends inside the snapshot. Only to move the 15 s would have left a longer hold dropping a fault that outlasts the snapshot.

**Test.** `TestAnEditIsTriedOnVerdicts`.

**Cost.** One more pass over the snapshot for each test with a `for`.
