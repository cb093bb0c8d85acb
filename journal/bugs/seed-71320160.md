# seed-71320160: a change in a gap of a fast clock lost its offset

**Found by** a sweep of the simulation.

**How it showed.** A clock was 5 s fast, and its gateway flushed every 5 s. In a gap of the periodic samples, a change came just at its own stamp. It was moved there, 5 s after its true time, and the right alert was withdrawn.

**Cause.** That is the input of a clock that has been put right. The periodic samples after the gap disproved it, but a change went only by pieces that span its stamp, and no further look was due.

**Fix.** A change keeps a fast clock's offset if a guide's next run proves the same error. Looks go on while that may yet come (`edge/dating/changes.go`).

**The check** now takes a change that the log has at two times for late input. A first record may rightly say that the farm is still judging it.

**Test.** `TestAChangeInAGapOfAFastClockKeepsItsOffset`.
