# crack-7: After a restore, a pager's incident that was opened since the backup is never resolved

**Found by** an independent test of the latest fixes. 0.4.0 does the same.

**It showed** as two triggers with different keys, and one resolution.

**Cause.** `incidentsByFarm` (internal/hq/hook/wait.go) put the time in an incident's id, and the restore lost the first.

**Fix.** PagerDuty's key is now one alert's id, or the link's (internal/hq/hook/lost.go). Nothing shows how the lost incidents had grouped their alerts, so every alert from before a restore has its key resolved as it ends. So has each link of which a starting HQ has no word for over a minute.
Only to drop the time would not have done: a trigger under a key that is still open, and acknowledged there, wakes nobody. Such a key is resolved first. Keys by spans of time were rejected on paper, since late alerts need a counter that the restore loses too.
Alertmanager ends what is not refreshed, and keeps its ids.

**Tests.** `TestIncidentsThatARestoreLostAreResolved`, `TestALinksIncidentThatARestoreLostIsResolved` and `TestAnAlertThatIsRaisedAgainWakesSomebodyAgain` in `internal/hq`.

**Cost.** One request for each alert since the backup, at about 40 a minute, and only while nothing else waits. An incident that 0.4.0 opened has its time in its key, so a restore across the upgrade still leaves that one open.
