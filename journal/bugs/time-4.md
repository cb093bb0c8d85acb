# time-4: a new rule misses a fault on a clock that is a little slow

**Found by** an independent test on real processes.

**Cause.** A clock that is under 10 minutes slow keeps its stamps, and a rule judges nothing from before it began. A right clock's delayed samples are the same input, and must raise nothing. But nothing said that these went unjudged.
A gateway with only changes shows no pace, so for it any slow clock is so.

**Two worlds.** The rule's coverage lists the turbines and times as `predated`. A feed notes the span from each late sample's time to its arrival, and the ledger marks the rules that began in one.
So that ordinary delays don't show, a span is dropped if its samples fill a pause between two that came on time, or are moved, within 15 s. A backlog that takes longer is listed, which is true of it too.
A switch's value counts only if it had ended before the rule began, since one that still holds is judged.

Two other places for it lost. A task sees `unverified` times only near its own start, and never if the gateway dies before its stamps get there. The ledger's late spans alone would mark every flush and batch backlog.
It is apart from `unjudged`, which is for time in which the rule was in force.

**Tests.** `TestNewRuleSaysThatItHasNotJudgedPredatedSamplesInBothWorlds`, `TestNewRuleSaysThatItHasNotJudgedAPredatedPulse` and `TestOrdinaryDelaysPredateNoRule`.
