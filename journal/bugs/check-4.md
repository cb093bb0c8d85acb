# check-4: across an import that changes a rate, records list gaps that never were

**Found by** an independent test of the fixes to imports.

**It showed** as a final `source_silent` between each two samples from before a rate was raised from 1 Hz to 10 Hz.

**Cause.** A channel had one shape for all time, and headquarters checked a whole record by its one catalogue.

**Fix.** A read of the past is split at each import that changed the group's rate. Headquarters doesn't know when an import reached a farm,
so such a group's pieces carry a note of each time's period, and its silences are found by that.

Checking by the slower rate throughout was not taken, nor a margin around the import: either would let a record be complete without a lost sample.

**Left.** A piece that was recorded before the import has no note. A later snapshot by hand that uses it is checked by the new rate, as is one of a time over a day before, or on a farm with no rule.
A note in every piece would mend that, at a cost on the link for all.

**Tests.** `TestHolesAreFoundByTheRateOfTheirTime` and `TestEachTimeIsCheckedByTheRateOfThatTime`. The tester's script passes.
`known/cases/new_rate_blames_the_source.py` is now an expected failure for what is left.
