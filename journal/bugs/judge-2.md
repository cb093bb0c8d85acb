# judge-2: an import of the catalogue took away all of a sensor's trends

**Found by** an independent test of rules and trends, and again at a pilot site (pilot-11).

**It showed** when a sensor was moved to another component, or its set lost a probe. 0 of 576 rows were left, and rules on trends had nothing to read.

**Cause.** Rows are stored by a kind's id, which such an import changes. Readers went by the present id alone.

**Fix.** `Catalog.Forerunners` finds a sensor's earlier ids among the kinds that are out of use, by tag or else by name. Downloads and rules read through `Source.Following`, which joins their rows. Nothing new is stored, so this also brings back the trends that earlier imports had hidden.

**Test.** `TestTrendsFollowASensorThroughAChangeOfItsID` in `internal/trend`.

**Limits.** A new unit still begins new trends, since nothing says whether the values or only the label changed. The row of the import's own ten minutes counts twice the 31 s that are kept under both ids.
