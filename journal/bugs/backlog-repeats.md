# backlog-repeats: `at most every` lost the repeats of a long fault in a backlog

**Found by** an independent test of the operator's tools, on real processes. This was the second fix there, after [at-most-every](at-most-every.md).

**It showed** with a fault of 190 s and a later one of 3 s in one backlog. There were recordings at 0, 60 and 245 s, and none at 120 or 180.

**Cause.** The leader asked for alerts' own times at once, and a task's edge for one repeat a round, and only after its place's last recording.
By reading, there were two more losses: a repeat was looked for only in the last 15 minutes, and a turn that had been read before its samples came was never read again.

**Fix.** One list has all that a place lacks, and its earliest goes first. The leader asks for that only if it needs no reading, and the task's edge either way, up to 12 a round.
A repeat may lie before the last recording, and a day back. It may not lie where the farm may have forgotten a snapshot, in a day whose budget ran out, or before `at most every` was edited. What was read and not met is read again when it is listed as late, or was on edges that were away.

**No new command.** The ledger takes a moment from its last recording plus `Every`, in 0.6.0 too. A repeat before that has a negative `Every`.
Such a command that is applied twice takes one snapshot, but counts two in coverage. That needs a commit which fails and is applied all the same.

**Left as it is.** A rule of silence still looks back 15 minutes, since it reads no log that would show a blackout.

**Tests.** `TestALongFaultInABacklogIsRecordedAtEachTurn`, of which three cases in four failed before, and `TestATurnIsReadAgainWhereItsInputCameLateOrWasAway`.
The finder's story passes.
