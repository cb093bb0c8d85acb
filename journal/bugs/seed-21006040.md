# seed-21006040: a record blames a disk for samples that were never acknowledged

**Found by** a sweep of new seeds.

**It showed** thus. Two records listed 16 s of a switch as `disk_failed`, and it had sent nothing in that span.

**Cause.** First that of [copies-5](copies-5.md). One log lost a second, which another still had. A new disk then made that loss final, and it lasted to the next carry.

**A second cause** showed in another order of goroutines, where the damage of two logs fell in the same second, 21 s apart. A census had made up for the first in between.
Its loss still counted as one of two copies gone, and kept the second log's from ever being mended. Shared syncs only moved the damaged bytes.

**Fix.** Mended damage counts for nothing, in a read or in a census.

**Tests.** `TestSilenceBesideDamageToTwoDisksInTurn`, and the seed, in `once_failed.txt`.
