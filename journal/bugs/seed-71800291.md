# seed-71800291: a record called a time `as_sent` that its farm had since doubted

**Found by** a sweep of the simulation.

**Cause.** A blackout held up a fast clock's change for about as long as the clock was fast, so it seemed on time, and went to HQ. A look then marked it `unverified`, and left it where it was.
The farm offered the span again, but its digest was the same, and HQ keeps the timings of the first piece that has a sample.

**Fix.** Within a span that the farm has dated again, a later piece's `unverified` counts. It also revises a record that cast no doubt on those times.
Taking every later timing would be wrong: after a lost disk, the farm may have only late resends of samples that came on time.

**The check was wrong too.** After a line protocol gateway's reboot, the farm goes on with the old value, as unsure. The oracle had no value until the gateway's first report, which here is dated 5 s late, and so ended an episode 5 s late. It now does what the manual says.

**Tests.** `TestARecordHasTheMarkThatDatingGivesToSamplesItHas`, `TestACompleteRecordIsRevisedOnceForAMarkThatDatingAdds`.
