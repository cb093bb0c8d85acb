# keep-1: after a blackout, a quiet Sparkplug node's value counts as known through the dark time

**Found by** an independent test of the core, on real processes.

**It showed** on about a third of the turbines, as complete records with the wrong value, and false confirmed alerts.

**Cause.** A doubt about a process that nobody had known was dated by the last carry, since that "would have doubted it". But a carry that strays bring went ahead while the ledger had yet to drop the process. The doubt was then dated after the blackout, or never logged.

**Fix.** No carry passes a birth that is undecided. One that late input needs repeats only as far as the last carry went. See also [keep-7](keep-7.md).

**Test.** `TestNoCarryPassesABirthThatIsUndecided`. The script that found it passes.
