# shown-9: with a slow clock, an alert loses its shelf as it clears

**Found by** an independent test of the pages, the feed and webhooks.

**Cause.** A cleared alert was held against its shelves at its `cleared` time, which is a sample's. A clock that was behind put that before the shelf.

**Fix.** If it was raised after that time, a shelf at either time covers it. That also hid faults in a backlog, until [socket-1](socket-1.md) told the two apart.

**A wrong first try** went by the later time alone. An independent test of it (again-5) found that a shelved test run was announced, if its backlog came after the shelf.

**Two worlds.** A clock that is under 10 minutes slow can't be told from a backlog. So for as long after a shelf as the clock is behind, an alert that reaches headquarters already cleared is shelved. The alert says that its time is `unverified`.

**Test.** `TestAnAlertThatClearsUnderAShelfStaysShelved` and `TestABacklogOfAShelvedTimeIsShelvedThoughItComesLater`. The script that found it passes.
