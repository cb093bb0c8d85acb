# import-past-gap: a new id lacks samples that its old id has

**Open. Found by** load on real processes (seed 510, with turbines' models changed to and fro), once in three runs. It was not played again, and it is not known whether 0.5.0 has it.
Both gaps are in one turbine whose batch gateway kept sending the old ids. Records list them as `sequence_gap`. The alerts on those samples were raised, and records cut under the old id have them.

| Gap | Beside it | Guess, not tested |
|---|---|---|
| A switch, for 35 s that end 15 s before the import. One change is lacking | An earlier record had asked for that time under both ids, and later records have its marker for the new id | That piece was cut while the turbine lacked the new id. It is empty and has no hole, so nothing has it cut again |
| Five samples of a periodic sensor, in the 0.6 s after the import | One edge was joining, and another was killed 1.5 s later | `source.stragglers` keeps what is due only in memory, and each edge looks only in its own log |

**To try first.** A story with a record of everything on a turbine, then a model change, then a record that covers the same time.
