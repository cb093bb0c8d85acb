# import-past-gap: a new id lacks samples that its old id has

**Open. Found by** load on real processes (seed 510, with turbines' models changed to and fro), once in three runs. It showed two gaps, in one turbine whose batch gateway kept sending the old ids.
Records list both. The alerts on those samples were raised, and records cut under the old id have them.

## An id that comes back

A record asks for a sensor under all its ids, so it has a piece for one that the turbine lacks just then. An import gives that id back, and with it the sensor's past.
A later record of the same time uses the old piece, and lacks what the farm has. In the load that was 35 s of a switch.

**Test.** `TestKnownAnIDThatComesBackHasThePastThatAnEarlierRecordAskedFor` is expected to fail, and fails alike on 0.5.0. Much the same story passes if the turbine never had the id before.

**What should end it.** Have the later record's cut replace such pieces, as `addedSensorsSince` does for a snapshot by hand. That changes the ledger's logic, and the earlier record must not then show a sensor twice.

## Five samples just after an import

A periodic sensor lacks 0.6 s under its new id. One edge was joining, and another was killed 1.5 s later. It was seen once, and not traced.
The guess is `source.stragglers`, which keeps what is due only in memory, and looks only in the edge's own log.
