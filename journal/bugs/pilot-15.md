# pilot-15: the checker advises a rate's number in another unit

**Found by** an independent pilot. For `-500 mHz/s` it said to write `-500 Hz/s`.

**Cause.** It asked "each second or each minute?" before it had noticed the rest of the unit.

**Fix.** It says that it doesn't know that unit, and offers no number. Milli for mega, in a unit that only the catalogue knows, now raises a question.

**Test.** `rule/lang/testdata/cases.txt` and `TestMilliIsNotSilentlyMega`.

**Cost.** None.
