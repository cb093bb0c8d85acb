# spanner-5: after a restore, records came back without the sensors by which a set had grown

**Found by** an independent test of the operator's tools. A set grew from 2 to 4 after the backup, and sensor 4 alerted. After the restore, eight complete records were partial, and blamed the source.

**Cause.** Edges read their logs by the count in force, since an import never lowers that under one id. A restore did.

**Fix.** HQ takes the further members back as it compares a farm's catalogue, before that gets the restored one (`Catalog.Regrow`). That changes every farm's, so HQ now seals the kinds as it does the rules. A farm on 0.4.0 keeps no seal, and is believed.
To give the smaller set a new id, as an import does, would have kept the records, but stopped two live sensors.

**Test.** `TestGoingBackShrinksNoSet` in `internal/hq`, for a backup and a disk image.
