# plumb-1: a batch gateway with components lost the id between two imports

**Found by** an independent check of clients' requests against the promises.

**How it showed.** A gateway was cut off across an import that moved its sensors, and the one that undid it. Two of three alerts were missed. If the second import moved them on instead, records were partial.

**Cause.** A batch is also kept under its sensors' earlier ids, but only those of the components in its gateway's hello.

**Fix.** It is kept under every id of a sensor that any of those components has had.

**Test.** `TestASensorIsKeptUnderTheIDBetweenTwoImports` in `client`, now with components too.
