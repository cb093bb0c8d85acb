# check-29: a recipient for whom the mail server is slow delays the others by 10 s

**Found by** an independent test of the fix of [check-26](check-26.md), which caused it. Release 0.2.0 sent those others nothing.

**Cause,** from reading the code. One connection at a time is held through a whole attempt (`hq/hook/send.go`).

**State.** Open.

**Test.** `known/cases/slow_recipient_delays_the_others.py`, an expected failure.
