# office-14: `verify` doubted an untouched export's rule, and the export listed other farms' turbines

**Found by** an independent test of the operator's tools.

**It showed** for a rule with `except farm 1 turbine 2`, in a fleet of two farms.

**Cause.** An export cut the catalogue down to its own farms, but not the plan. The text then gave another plan.

**Fix.** The plan is cut alike. If the text names a farm that is left out, the manifest says so, and `verify` says that it could not compare them.

**Test.** `TestARuleForSeveralFarmsIsNotDoubtedAndListsNoOthersTurbines`.
