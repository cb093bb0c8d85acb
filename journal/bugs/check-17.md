# check-17: a birth that a woken edge reads late still blinds a Sparkplug node whose clock is fast

**Found by** an independent test of the fix of [conn-7](conn-7.md).

**Cause,** from reading the code. The stale birth is dated by its own timestamp, with no offset, so it seems the newest (`edge/ingest/mqtt/sparkplug.go`).

**State.** Open.

**Test.** `known/cases/woken_birth_of_fast_clock.py`, an expected failure.
