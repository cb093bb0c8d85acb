# seed-71990043: Samples near a clock's step are misdated, or their two runs aren't declared

**Found by** an independent test of the engine and its checks.

**How it showed.** A clock that was 5 s fast was put right in a reboot, during a gap in its periodic samples. A switch that it then reported was dated 4.2 s early.

**Cause.** The change went by the periodic samples that had its stamp, which were of the fast clock.

**Fix.** It doesn't if it came at its own stamp, and after the last sample of that clock's chain (`dating/changes.go`).

**Tests.** `TestAChangeOnTimeDoesNotFollowAFastClockThatHasStopped`, and the seed.

**Cost.** A change that was held up for just as long as that clock was fast keeps its stamp, as `estimated`.
