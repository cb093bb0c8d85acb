# fuzz-1372: two confirmed alerts stand for one episode

**Found by** the fuzz of tasks, in 1 of 3,000 stories with no lost sample.

**Cause.** Late input began a latched episode earlier. The new alert reached the ledger as a notice, and its task stopped before it could withdraw the old one.
The next owner's review found the new alert, agreed with the ledger so far, and stopped short of the old one.

**Fix.** A review doesn't stop while an alert lies ahead in the episode of one that it has raised.

**Test.** `TestAnAlertIsWithdrawnThoughTheTaskThatFoundItsEpisodesStartHasStopped`.
