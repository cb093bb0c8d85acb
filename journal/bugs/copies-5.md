# copies-5: the standby's good copy was never read

**Found by** an independent test of storage.

**It showed** as a final `disk_failed` after one bad bit on the primary, and a final `hold_full` when its disk ran low.

**Cause.** A primary read only its own log, and took that log's loss for the farm's.

**Fix.** A read that meets a loss asks every log. One log's loss explains a hole only where the other copy may be gone too, and is `edges_away` until every log has answered. A scrub finds damage that nobody reads, and the census copies those entries again. The scrub costs 4 MB/s of reading.

**A wrong first try** let any log's loss explain a hole. Seed 21000019 then showed a source's silence as `disk_failed`.

**A second fix.** Once any disk had been replaced, damage in an older span was still named for a source's silence within it. It takes damage that hides which entries were lost, so that the log can only give their times.
A census that meets no damage now records that it has made up for the disks that came or went (`Census.MadeUp`). Later damage to one log then explains no hole, but in spans that were damaged already, or too old to copy.

**A third fix.** In the other order, damage and then a new disk, it was still named. After a clean census a log now notes from when its damage has been made up for, until it finds more (`edge/log/mend.go`).
That leaves out each time in which another log had damage too, or a budget had dropped entries.

**Two worlds.** With no such census before the other disk went, samples that both held and a source's silence leave the same disks. The words of `disk_failed` now speak of "whatever the source sent".
They also stand for damaged samples that a restarted edge finds anew, and for the time that the budgets no longer cover.

**Left.** Where both copies are damaged, the moment between two blocks of a field gateway's entries is listed as `source_silent`. No sample was sent in it.

**Tests.** `TestADamagedBlockIsReadFromTheOtherDisk`, `TestDamageThatNobodyReadsIsRepaired` and `TestSilenceBesideDamageAfterANewDisk`, in the simulation, and `TestDamageCostsNoLastCopyOnceACensusHasMadeUpForANewDisk`. `TestSilenceBesideDamageBeforeANewDisk` and `TestDamageStaysMendedUntilMoreIsFound`.
