# seed-93000743: Samples near a clock's step are misdated, or their two runs aren't declared

**Found by** an independent test of the engine and its checks.

**Open.** No fix has been tried.
