# tools-2: a switch keeps its old value across an import that left it out

**Found by** an independent test of the operator's tools.

**It showed** when a wrong import dropped a turbine, a model or a tag for 10 s. The door's change was refused meanwhile. 45 s later a confirmed alert said that it was open, with a complete record.

**Cause.** Only a known sensor's refusal logs a `Lost` notice. Nothing said that the farm had been unable to take changes.

**Fix.** The ledger notes when an import takes a report-on-change kind off a turbine, or puts it back. The group's primary logs a doubt for that time, unless the log has it, so the value is unknown until it is next reported.
The ledger also keeps the names and tags that imports have taken away. What is sent under one is still refused, and now makes that sensor's value unknown.

**What failed.** The first fix made a value unknown at any import that took away a name or tag. That was [again-3](again-3.md).

**A poll** with the same time and value as before passed for a resend, and did not end the doubt. It does now if it comes beside live samples, or again and again.

**Tests.** `TestAPollWithTheOldTimeEndsTheDoubtOfAnImport`, `TestASwitchIsUnknownAfterAnImportThatLeftItOut` and `TestAChangeThatIsRefusedForADroppedNameMakesTheValueUnknown`.
