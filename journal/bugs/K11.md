# K11: re-dating a fast clock's backlog withdraws confirmed alerts

**Found by** the simulation, and shown on real processes by an independent check of clients' records.

**Cause.** A backlog from a clock that was not yet known to be fast was judged at its own times, and confirmed. A later sample proved the clock fast, and the backlog moved (`edge/source/redate.go`).

**Fix.** Samples move only if their times jump, and they have not been heard live since. The farm can see both. A source stage tells the ledger of such a jump (`series/jump.go`), before any alert on it can be confirmed.
Alerts after it are provisional, and name the jump in `without`, since that is where their samples would go. Snapshots take nothing of that turbine while the backlog moves on.
Both end when the source has kept pace for 3 s with no move due, or when other samples fill the jump. If that never comes, the alert is confirmed after a minute, and keeps its `without`.

| Also weighed | Why not |
|---|---|
| Every backlog is provisional until its end | One with no jump is never moved, and most have none |
| A hole over unproved samples, and an entry that takes it back | Each backlog would be judged twice, and cross the link twice |
| Judge nothing until the backlog ends | Its alerts would be late by that time |

**Wrong guesses.** A flush that comes newest first begins with a jump, so such a gateway was never proved (seed 1500076). And snapshots first waited as long as alerts, so one reached its deadline blaming a source whose samples the farm had.

**Cost.** After a field gateway's gap of over 3.5 s, alerts are provisional, and that turbine's snapshots wait, for 3 s more than its backlog takes.

**What stays.** A step of under 3.5 s is within the pauses of a slow sensor, and is not seen as a jump. Nor is one in a sensor whose kind another gateway goes on sending.
A record waits for 5 s of a stalled backlog, and 2 minutes in all. No wait would do: a right clock that lost 30 s and then died has sent the same as a fast one that will return tomorrow, and its record is due complete in 5 minutes.

**Tests.** `TestFastClockIsFirstSeenInABacklog`, which no check excuses any longer ([K84](K84.md)), and `TestOnlyWhatFollowsAJumpAwaitsLiveSamples`.
`known/cases/k11_backlog_of_fast_clock_withdraws.py` has a step of 2.5 s, and is an expected failure.

**Also seen,** twice and not diagnosed: a fast clock that is put right during an outage has a confirmed alert withdrawn, and raised again at its true time.
