# again-6: a replaced tag goes on blinding its switch

**Found by** an independent test of the fix of [again-3](again-3.md).

**It showed** when a door's wrong tag was replaced, and the gateway went on sending both. Each change of the old one made the door unknown, and an alert that it gates was missed.

**Cause.** A refusal under a dropped name counted as a lost change for ever.

**Fix.** It casts doubt only on a value that had arrived before the import. The notice says when that was, so any edge can tell.

**Test.** `TestAValueUnderTheNewNameOutlastsRefusalsUnderTheOld`.
