# K38: if only some sensors of a kind stopped, the fleet counted them for up to 25 s

**Found by** a trial of the pages.

**Cause.** An edge learnt how long each group usually pauses, and not each sensor. So a sensor counted while it had a sample of the last 15 s, and health crossed the link every 10 s unless a whole group had stopped.

**Fix.** Once a second, and off the path of alerts, an edge looks through that second's entries until each sensor has shown. It learns each sensor's pause as it does a group's. One that is overdue is not counted, and that sends health at once.

| Tried, on 1,004 sensors at 10 Hz by line protocol | All send | One of each kind has stopped |
|---|---|---|
| Learning the pauses anew from the log's last 30 s | 0.2 ms a second | 10 to 18 ms a second |
| Keeping them, and reading each second once (chosen) | 0.2 ms a second | 0.5 ms a second |

Counting the time before a sensor's first sample as a pause spared slow sensors, but then a new one still took 15 s to be missed.

**Cost.** That time, and health crosses the link when a sensor stops or resumes. As with a group, a sensor that pauses for over 3 s goes uncounted in its first such pause, and one that has lately paused for long is given longer.

**Test.** `TestASensorThatStopsAmongItsKindIsMissedWithinSeconds` and `TestASensorThatComesLessOftenThanItsKindIsCounted`, in `internal/edge/source`.
