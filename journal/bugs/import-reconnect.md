# import-reconnect: an import left gaps in what edges read

**Found by** the seeds from 77,000,000: 13 of the first 60 whose edges read turbines. For a while the checker excused them, and that excuse is gone.

**It showed** when an import changed a turbine's sensors while one edge was dead, paused, slow or refused a sensor. A switch was unknown for up to 1.4 s, and seed 77000178 lost a periodic sample.

**Cause.** Every such import ended both connections. The standby's hung up at once, and the writer's went on outside every `Status`, and hung up at its first hitch. So for some seconds the turbine had no standby.

**Fix.** A reader [goes on through an import](../readers-and-imports.md), and hands over only if there is something else to read.

**Tests.** `TestTheStandbysOldConnectionMakesUpForAnOwnerThatDiesAtAnImport` and its two neighbours, and seeds 77000107, 77000131, 77000178, 77900043 and 77900051.
