# engineer-15: `cases export --days 0` gave 30 days

An independent test of a reliability engineer's work with 0.6.0 found it.

**Cause.** The client takes zero for not given.

**Fix.** The command refuses it, as the API does.

**Test.** Its script alone.
