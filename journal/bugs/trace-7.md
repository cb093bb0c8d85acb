# trace-7: An alert that a cut-off edge has shown vanishes if its rule was put on trial

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** A farm reads a turbine by OPC UA. Cut one edge off, and put the rule on trial. The oil overheats, and that edge shows an alert. Reconnect it.
- **Expected.** The alert stays, withdrawn if need be.
- **Got.** Every machine answers 404. The feed's last word is that it is active. No disk was lost.
- **Repeats.** 2 of 2. The control passed 2 of 2.
- **Cause.** `internal/edge/state/notice.go`, `Has`. An id has no version in it, so the trial's hidden alert has the same one. The notice counts as committed, and is dropped.
- **Elsewhere.** If HQ had it as pending, it may stay active there for good. Not tried.

**Open.** No fix is in force.
