# cause-2: a standby that doesn't answer delays a turbine's samples by 10 s

**Found by** a study of the causes of earlier bugs.

**It showed** in a unit test, after a pause of 1 s at the owner.

**Cause.** A writer that paused stopped, and could not start while any status was stale.

**Fix.** A silent standby holds the owner back for 0.6 s at most, and held messages are [copied](unkept-notification.md) meanwhile. With no wait at all, an owner that woke from a freeze took over before it had heard the others, and made switches unknown.

**Test.** `TestAMessageIsWrittenWithinASecondThoughTheStandbyDoesNotAnswer` in `edge/ingest/direct`.
