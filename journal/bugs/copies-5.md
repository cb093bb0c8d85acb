# copies-5: the standby's good copy was never read

**Found by** an independent test of storage.

**It showed** as a final `disk_failed` after one bad bit on the primary, and a final `hold_full` when its disk ran low.

**Cause.** A primary read only its own log, and took that log's loss for the farm's.

**Fix.** A read that meets a loss asks every log. One log's loss explains a hole only where the other copy may be gone too, and is `edges_away` until every log has answered. A scrub finds damage that nobody reads, and the census copies those entries again. The scrub costs 4 MB/s of reading.

**A wrong first try** let any log's loss explain a hole. Seed 21000019 then showed a source's silence as `disk_failed`.

**A second fix.** Once any disk had been replaced, damage in an older span was still named for a source's silence within it. It takes damage that hides which entries were lost, so that the log can only give their times.
A census that meets no damage now records that it has made up for the disks that came or went (`Census.MadeUp`). Later damage to one log then explains no hole, but in spans that were damaged already, or too old to copy.

**Left.** In the other order, damage and then a new disk, it is still named (seed 21000506). A log keeps the spans that it has lost, and not when it found each, so a census can't say which it has made up for.
That needs a new field in the log's stored losses, and was not tried. Where both copies are damaged, the moment between two blocks of a field gateway's entries is listed as `source_silent`.

**Tests.** `TestADamagedBlockIsReadFromTheOtherDisk`, `TestDamageThatNobodyReadsIsRepaired` and `TestSilenceBesideDamageAfterANewDisk`, in the simulation, and `TestDamageCostsNoLastCopyOnceACensusHasMadeUpForANewDisk`. `TestKnownSilenceBesideDamageBeforeANewDisk` is an expected failure.
