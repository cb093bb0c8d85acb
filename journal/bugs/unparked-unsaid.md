# unparked-unsaid: a task may go on waiting for a parked frontier that is gone

**Found by** reading, in an independent test of rules and late input. No run of real processes showed it.

**It shows** if part of a backlog has come, which the parked frontier has yet to give, and a stray entry of an earlier time is then listed while the source is quiet again. The part's alerts wait until the source is next heard.

**Cause.** A stray or a loss drops the parked frontier. The next beat parked another where the one ahead had got to, so the readers saw no break, and waited on.

**Fix.** The source stage sends an empty push as it drops one (`unpark` in `edge/source/park.go`).

**Tests.** `TestTasksAreToldThatAParkedFrontierIsGone` and `TestATaskFetchesWhatItWasSparedOnceTheParkedFrontierIsGone`.
