# steward-8: after a full disk and a restart, a true alert is withdrawn

**Found by** an independent test of the operator's tools.

**How it shows.** Every edge's disk is full, so what they read by Modbus is only in memory. An alert is shown as provisional. The edges are restarted, and it is withdrawn. Coverage lists nothing as unjudged, and the record says `farm_down` or `source_silent`.

**Causes.**
- A review spared an alert only for a hole that is the farm's. This one passes for the source's, since nothing of that time reached a disk.
- If the edges were restarted in turn, the others' diaries said that the farm had been listening. The time was then not even `farm_down`, and a false silence was confirmed.
- A review that was under way as the alert came back from headquarters took it for absent, though it had never weighed it. The next review then didn't either. That could befall any alert of an edge that is apart.

**Fix.** An alert of a time in which the farm seems to have been down stands if none of its input has a sample then (`flow/apart.go`). If edges read those sensors themselves, so that nobody sends them again, that time is listed as unjudged. Samples that were moved, and a gap that its source has declared, still withdraw it.
What an edge tells of its life ends where its disk failed, until that mends (`presence.KeptDiary`). A review leaves alone such an alert if it was not told of it.

**Wrong guesses.** That any hole in its look-back should spare it: the tasks' random mishaps then kept false alerts. And to go by when the alert was raised. An edge whose disk is still full hands over samples from its memory after the quorum's return, and is then restarted too.

**Test.** `TestAnAlertStandsThoughItsSamplesNeverReachedADisk` failed in all three of its stories. On real processes the finder's alert is now confirmed, and names what it lacks.
