# plug-5: a cut-off edge that reads by an outdated sheet overturns alerts

**Found by** an independent test of the clients and connectors.

**It showed** when an import mended a door's register while one edge was cut off. On its return, the true alert was withdrawn, and one of the old register was confirmed, with a complete record.

**Cause.** The sensor keeps its id, and nothing said by which catalogue a sample was read. So the old register's values were changes that only that edge had seen.

**Fix.** Each reading has its edge's catalogue version. The ledger notes which sensors an import gave another register, node, coding or address. A later reading of those by an earlier version is not served.
A new id for such a sensor would not cover one turbine's address, and would end its active alerts. Having the edge void its own samples would come after the others had judged them, or never.

**Cost.** Up to 3 bytes more for each sensor that begins a section. The cut-off edge still raises its provisional alert, which is withdrawn.

**Test.** `TestAnEdgeThatMissesAnImportAddsNothingOfTheOldRegisters` in the simulation.
