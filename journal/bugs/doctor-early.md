# doctor-early: `doctor` failed a sound machine just after its start, and for a week after a restore

**Found by** an independent test of the operator's tools, as two leads.

**It showed** as "windsnap is not running" or "nothing listens at web", straight after a restart. The runbook makes `doctor` the gate of a rolling upgrade. After a restore that undid changes, it failed for as long as health reminds of those.

**Cause.** It waited for a starting service's readiness, but looked at its ports only once. And it took every line of health for a fault.

**Fix.** It waits as long for the ports, which costs 3 s when the service is really down. That reminder is a warning.

**Tests.** `TestTheDoctorWaitsForAServiceThatIsStarting` and `TestChangesThatARestoreLostDoNotFailTheDoctor`, in `internal/cli/install`.
