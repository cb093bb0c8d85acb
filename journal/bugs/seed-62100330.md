# seed-62100330: a record awaits samples that nobody has sent

**Found by** the simulation's seeds 62100330 and 71300059.

**It showed** thus. An import added a kind that no gateway sends. A field gateway of the turbine then sent a backlog.
A revision of that time listed the kind's whole window as `not_arrived`, even the part from before the import.

**Cause.** While a turbine's field samples wait for their dates, so did each of its kinds that had not come in a batch. The farm had none of this one to hold back.

**Fix.** A kind of which no log has an entry since the doubt began waits for no dates (`edge/source/unsent.go`).

**Test.** `TestAKindThatNobodySendsWaitsForNoDates`, which failed without the fix. Both seeds pass with it, on the commits where they failed.
