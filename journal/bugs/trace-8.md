# trace-8: `verify` fails an untouched export of a true alert

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** Cut one edge off, with a gateway on its side. Add a gate to the rule, on a sensor whose gateway is late. The oil overheats. Reconnect, and export the alert that stands.
- **Expected.** `verify` passes.
- **Got.** Status 1, "the alert's place, rule, severity or time is not that of" its id. That reads as tampering.
- **Repeats.** 3 of 3, and the control passed. With only the limit edited it is a race, won about one time in three. The load met it in a run with renames and imports (seed 13).
- **Cause.** `internal/export/causes.go`, `newCauseCheck`, works the id out without `Twin`, which the manifest lacks.

**Open.** No fix is in force.
