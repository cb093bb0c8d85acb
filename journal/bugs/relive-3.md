# relive-3: a sensor that a raised count has added is called silent before it was added

**Found by** an independent test of the fix to [unlisted](unlisted.md).

**It showed** when an import raised a kind's count from 2 to 3. A snapshot that reached back before it listed the third sensor as `source_silent`, where `not_in_catalogue` is true. The span is right, and no sample is lost.

**Cause.** `noteImport`, in `state/imports.go`, keeps a kind's earlier rate and a turbine's earlier kinds, but no count. And a piece's note of a reason holds for all of a group's sensors.

**Open.** No fix has been tried. One needs the earlier count in the ledger, a note that says a time's count as `RateNote` says its rate, and headquarters to split lanes and whole-group gaps there.
Pieces that were sent before the import would lack that note, so every piece must say its count. A new sensor that is given a row of its own gets the true reason.

**Test.** `known/cases/raised_count_blames_the_source.py`, which is expected to fail.
