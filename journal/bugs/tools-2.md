# tools-2: a switch keeps its old value across an import that left it out

**Found by** an independent test of the operator's tools.

**It showed** when a wrong import dropped a turbine, a model or a tag for 10 s. The door's change was refused meanwhile. 45 s later a confirmed alert said that it was open, with a complete record.

**Cause.** Only a known sensor's refusal logs a `Lost` notice. Nothing said that the farm had been unable to take changes.

**Fix.** The ledger notes when an import takes away any way of reporting a report-on-change sensor. The group's primary logs `Lost` for that time, unless the log has it, so the value is unknown until it is next reported. That costs more "unknown": changing a switch's tag or its turbine's name blinds its rules until it reports. Noting only real refusals would be exact for tags, but a turbine that is left out has no log to note them in.

**Test.** `TestASwitchIsUnknownAfterAnImportThatLeftItOut`.
