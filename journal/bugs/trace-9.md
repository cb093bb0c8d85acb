# trace-9: A person's clear shows as "the value recovered" once late input moves the alert

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** The oil overheats while a gateway is cut off, and stays hot. Live samples come first. A person clears their alert, with a note. Then the backlog comes.
- **Expected.** The alert in its place names the person.
- **Got.** It has ended with an empty `cleared_by`, which means that the value recovered. `internal/web/notify/wording.go` puts those words in messages. The note stays on the withdrawn alert.
- **Repeats.** 2 of 2. The control passed 2 of 2. The load met it under `clear manually` (seed 15).
- **Cause.** `internal/edge/flow/given.go`, `passClear` and `endAlerts`, set only `Ended`.

**Open.** No fix is in force.
