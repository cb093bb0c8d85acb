# narrowed-1: a farm that a rule had left was said to run its old version

**Found by** an independent trial.

**Cause.** A farm says nothing of a rule that it doesn't run. Headquarters dropped its last word only if the rule was removed.

**Fix.** It also does so if the rule no longer watches that farm.

**Test.** `TestAFarmThatARuleHasLeftIsNotSaidToRunIt`.
