# relive-3: a sensor that a raised count has added is called silent before it was added

**Found by** an independent test of the fix to [unlisted](unlisted.md).

**It showed** when an import raised a kind's count from 2 to 3. A snapshot that reached back before it listed the third sensor as `source_silent`, where `not_in_catalogue` is true. The span was right, and no sample was lost.

**Cause.** The ledger kept a kind's earlier rate and a turbine's earlier kinds, but no count. And a piece's note of a reason holds for all of a group's sensors.

**Fix.** The ledger keeps the earlier count. A piece from before or across the import notes it (`edge/source/counts.go`), and headquarters gives the reason to the sensors beyond it.
The note is of all time before the import, so it serves for pieces that had been sent by then, and no other piece needs one.

A silence of the whole kind is split by that note too (`TestASensorIsNotSilentWithItsKindBeforeItIsAdded`). A snapshot by hand of a time before the import is compared with the farm's logs,
which brings the note where headquarters has every piece already (`TestASensorThatIsAddedLaterIsNotSilentInAnEarlierTime`).

**Test.** `TestASensorThatARaisedCountAddsIsNotSilentBeforeThat`, in the simulation. The script that found it passes.
