# seed-92002316: a reboot's gap is `not_dated` during a later backlog

**Found by** the [sweep of 0.6.0](../sweep-of-0.6.0.md). It fails in 2 orders of 21, and in none of 21 on cbaa4004.

**How it shows.** A gateway with a right clock reboots, and loses 40.1 to 46.7 s. It is on time until an outage from 58.7 to 92.5 s.
A first revision, made during that outage's backlog, lists the reboot's gap as an open `not_dated`. It says that a backlog's times leap over it, which is untrue. The next revision, 16 s later, passes every check. No sample is lost or misdated.

**Cause.** The gap begins a doubt, which is still open when the backlog comes. `Watch.HasLeapt` asks only whether a doubt began with a gap, and is now behind. It doesn't ask whether the samples after that gap came on time.
`leaptIn` (`edge/source/stall.go`) then gives the reason from the doubt's start. [seed-93000813](seed-93000813.md) was the same mistake for a step back.
Neither function has changed since cbaa4004. Why only some orders show it was not traced.

**A wrong guess:** that the shuffled backlog had passed for a step back. A print in `wentback.go` showed no such wait.

**Fix.** A leap begins after the samples that came on time straight after the doubt's first gap (`channel.onTimeThrough`).

**Test.** `TestAPauseJustBeforeAnOutageIsNoLeapOfItsBacklog` failed before. The seed had moved off the bug by then.
