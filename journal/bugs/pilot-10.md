# pilot-10: replay takes an export's turbines for the whole farm

**Found by** an independent pilot. The farm's total, over one turbine's export, raised a critical alert that the farm never had.

**Cause.** What was not exported was taken out of the catalogue, so nothing was missing.

**Fix.** The catalogue keeps the whole farm, and absent streams are lost input, as they would be live. A note names them.

**Test.** `TestARuleMeansInAnExportWhatItDoesOnTheFarm`.

**Cost.** A rule on a sensor that the export lacks is no longer refused. It is reported as never tested.
