# record-4b: an export across a change of a turbine's model failed verify

**Found by** a record of clients' requests on 0.5.0. `replay` refused it too.

**Cause.** Its catalogue joins two versions, so the turbine has two ids with one name. That failed the check of names. So did a name of eight words, once its version was added.

**Fix.** An export's catalogue is checked without that, so those that 0.5.0 wrote pass too. `replay` takes for each turbine the id whose samples go on longest. A joined model keeps its name and power curve, which it used to lose.

**Test.** `TestAnExportAcrossAnImportVerifiesAndReplaysEachSensorOnce`.
