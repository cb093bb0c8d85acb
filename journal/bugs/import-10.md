# import-10: growing a set raises `silent` alerts from before the sensor existed

**Found by** an independent test of rules and the catalogue, on real processes.

**Cause.** Silence counted from the rule's start, and the new sensor was judged for times before its import. An added turbine had the same fault.

**Fix.** [A task keeps one binding](../imports.md). A sensor's silence counts from when the rule first read it, and the others' go on counting across the import.

**Tests.** `TestATurbineIsNotSilentBeforeItIsAdded`.
