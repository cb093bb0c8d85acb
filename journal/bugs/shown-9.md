# shown-9: with a slow clock, an alert loses its shelf as it clears

**Found by** an independent test of the pages, the feed and webhooks.

**Cause.** A cleared alert was held against its shelves at its `cleared` time, which is a sample's. A clock that was behind put that before the shelf.

**Fix.** It is held against them no earlier than when it was raised, which is the farm's time. An alert in a backlog is so shelved if it was raised under a shelf, as an active one always was.

**Test.** `TestAnAlertThatClearsUnderAShelfStaysShelved`. The tester's script passes.
