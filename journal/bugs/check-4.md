# check-4: across an import that changes a rate, records list gaps that never were

**Found by** an independent test of the fixes to imports.

**It showed** as a final `source_silent` between each two samples from before a rate was raised from 1 Hz to 10 Hz.

**Cause.** A channel had one shape for all time, and headquarters checked a whole record by its one catalogue.

**Fix.** A read of the past is split at each import that changed the group's rate. Headquarters doesn't know when an import reached a farm,
so such a group's pieces carry a note of each time's period, and its silences are found by that.

Checking by the slower rate throughout was not taken, nor a margin around the import: either would let a record be complete without a lost sample.

**At first that left** pieces from before the import, which had no note, times over a day before it, and farms with no rule, since the farm went by the catalogues that its rules kept.
The ledger now keeps what each of the last 32 imports took away (`state/imports.go`), and every periodic piece says its rate. That is about 6 bytes on the link. Headquarters stores it as a note where samples have no numbers.

**Earlier releases.** A piece from before 0.3.0 has no note, and a ledger knows of no import from then. Such silences are now `reason_unknown`: see `TestASlowSensorIsBlamedOnlyWhereItsDeclaredRateIsKnown` and `TestASilenceIsTheSourcesOnlyIfTheFarmKnowsNoOtherCause`.

**Tests.** `TestHolesAreFoundByTheRateOfTheirTime`, `TestEachTimeIsCheckedByTheRateOfThatTime` and `TestAnOldTimeIsReadByTheCatalogueOfThatTime`. Both scripts that found it pass.
