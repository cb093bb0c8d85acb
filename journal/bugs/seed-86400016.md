# seed-86400016: a resend counted again once its fast clock had been put right

**Found by** the simulation, on starved machines.

**It showed** for a gateway whose clock was 5 s fast. Its last message before an outage was resent 5 s late, and so came at its own stamps. The clock was put right in the outage.
Both copies were dated rightly at first. A look 60 s later moved the second to its stamps, where nothing was taken.

**Cause.** A repeat that came just when a clock that has stepped back would have sent it was taken for that clock's. That is meant for steady sensors, whose second run looks like a resend, but it was applied to all.
The rule for a fast clock that is put right did the same to a message with too few samples to show that it is a copy.

**Fix.** A sensor whose value keeps changing can't repeat itself by standing still. Its repeat proves its whole message a resend, for the steady sensors too (`edge/dating/echoes.go`).
It proves nothing if some sensor has a new value there, or if the repeats lead on to new stamps at one lag, as a counter's do that wraps with the step.

**Not chosen:** to take any lone repeat for a resend. That needs no other sensor, but loses a steady one's first message after a step, if an outage follows.

**What is left.** [steady-resend](steady-resend.md), and [late-not-dated](late-not-dated.md) in another order of this seed.

**Tests.** `TestAResendThatIsAsLateAsALaterStepKeepsItsTime` and `TestACounterThatWrapsWithAStepBackKeepsItsSecondRun`.
