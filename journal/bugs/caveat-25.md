# caveat-25: with the sheet's default, a steady OPC UA value is silent

**Found by** an independent test of the manual's stated limits.

**It showed** with `on change` left empty for a node of node-opcua. Oil that stayed at 120 missed its `for` alert, and raised a silence.

**Cause.** The sensor is periodic, and most servers send nothing while a value stays the same.

**Fix.** Such a node is read while it is quiet, at most once a second. If the server gives the same value, that is a sample. At first it also needed a new server time: see [field-3](field-3.md).
It is not read if the sheet says `no`, since its quiet is then a true silence. A catalogue that was stored earlier counts as saying `no`.
Asking for any cached value failed: node-opcua then gives the old server time. A default of `on change` would give such sensors new ids at the next import, and refusing the empty cell would refuse sheets that work.

**Cost.** A source that freezes, while its server goes on vouching for the value, gives the same input as a steady one. It is `stuck`, and no longer `silent`, unless the sheet says `no`.
A steady sensor of over 1 Hz still has gaps in its snapshots.

**Test.** `TestASteadyValueIsAskedForUnlessItsQuietIsASilence` in `edge/ingest/opcua`.
