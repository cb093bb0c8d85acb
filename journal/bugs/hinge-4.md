# hinge-4: closing a port held up upgrades, and going back

**Found by** an independent test of the fix for [rollout-1](rollout-1.md), which caused it. No release had it.

**How it showed.** With a ten-minute sensor in the catalogue, `upgrade back` took 3 minutes to begin after a port was closed, and an upgrade had not begun after 4.

**Cause.** An edge held the farm's turn to restart while it listened for every sensor.

**Fix.** It listens first, looks again at whether the version is due, and only then takes the turn (`edge/settings.go`).

**Test.** `TestAnEdgeThatListensForSensorsLeavesTheTurnToOthers`.
