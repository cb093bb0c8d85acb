# outlet-2: `replay` over an export took turbines for the wrong model

**Found by** an independent test of the outputs.

**It showed** when `only model V90` alerted on a V112, and `only model V112` missed most of those. A rule that named a model or turbine that the export lacked ran on every turbine.

**Cause.** A rule was checked against a catalogue of only what was exported, whose models were told apart by their exported kinds alone. If that refused it, it ran without its `only` and `except`, as on a recording.

**Fix.** Over an export, a rule is checked against the fleet's catalogue, so its plan is the one that a farm would run.

**Not enough.** Telling the models apart by name too. One model becomes two when its turbines have different kinds exported, and a name finds only the first.

**Cost.** Words that are ambiguous in the fleet are now refused, even if the export has only one such sensor.

**Test.** `TestARuleMeansInAnExportWhatItDoesOnTheFarm`. The script that found it passes.
