# copies-5: the standby's good copy was never read

**Found by** an independent test of storage.

**It showed** as a final `disk_failed` after one bad bit on the primary, and a final `hold_full` when its disk ran low.

**Cause.** A primary read only its own log, and took that log's loss for the farm's.

**Fix.** A read that meets a loss asks every log. One log's loss explains a hole only where the other copy may be gone too, and is `edges_away` until every log has answered. A scrub finds damage that nobody reads, and the census copies those entries again. The scrub costs 4 MB/s of reading.

**A wrong first try** let any log's loss explain a hole. Seed 21000019 then showed a source's silence as `disk_failed`.

**Left.** Once any disk has been replaced, damage in an older span can still be named for a source's silence within it (seed 21000506). It takes damage that hides which entries were lost, so that the log can only give their times. Nothing records whether the census had made up for the one before the other, and the time of a census would not settle it: damage may be older than its discovery. A fix needs each log to store, for each loss, whether every other disk was still there when it was found. That was not tried. `TestKnownSilenceBesideDamageAfterANewDisk` is an expected failure, and passes without the new disk.

**Test.** `TestADamagedBlockIsReadFromTheOtherDisk` and `TestDamageThatNobodyReadsIsRepaired`, in the simulation.
