# core-1: a sector such as `between -30 and 30` doesn't wrap, and is not questioned

**Found by** an independent test of the core, and by one of the clients and connectors (conn-2). On a scale of 0 to 360, 350 was missed, and `outside` rang for it.

**Cause.** Only falling limits were taken for a sector through north. A limit beyond the scale was questioned only if the whole test was.

**Fix.** A test or a gate with such a limit is questioned, and the same sector on the sensor's scale is offered. Rules that are running keep their meaning.

**Test.** `TestCases`, under "A sector's limits".
