# blackout-2: a partial record leaves one lost sample unlisted

**Found by** `windsnap bench blackout --small` on one core, where records fell due before their pieces had crossed.

**Cause.** A piece had 24 ms of a field group before the blackout's gap, and the piece before it had not come. A sensor with no sample in those 24 ms seemed not to have been due.
Only a sample on the far side could show that, and there was none.

**Fix.** Such a sliver beside a gap is listed, if the group's samples have no numbers.

**Test.** `TestASampleLostInASliverBesideAGapIsListed`.
