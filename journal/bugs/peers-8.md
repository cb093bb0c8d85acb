# peers-8: one array stops a whole turbine, and browsing

**Found by** an independent test against stand-in controllers.

**It showed** with an array of 65,536 floats, or a matrix of 0 by 0.

**Cause.** The library's decoder refuses those, and the whole notification or answer went with it.

**Fix.** Arrays of numbers, text and structures are stepped over. Browsing leaves out what has dimensions before it reads values. The first version also stepped over the server's list of namespaces, so no `nsu=` node was found.

**Test.** `TestAnArrayIsABadValueAndCostsNoOther` in `edge/ingest/opcua`.
