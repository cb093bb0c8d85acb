# copies-6: `fleet retire` took the only HQ machine that had the samples

**Found by** an independent test of the operator's tools.

**It showed** when a lone HQ was moved to two new machines, and retired while they were still copying its packs. 12 of 13 saved snapshots could not be read.

**Cause.** A new machine votes once it has the index, and copies the packs later. Retiring looked only at the quorum.

**Fix.** The machine that is asked has every other one catch up and look at its own disk. It refuses unless enough of them work, and none of those lacks a pack; `--lose-data` waives the second part. The decision is written in one batch with a change of the configuration's version, so a second retirement or replacement is checked again, and does not count on the first one's machine. It costs up to 5 s while a machine is silent, and a wait until the copying ends.

**Not taken.** The machines' heartbeats have the missing bytes too, but they are up to 5 s old, and say zero after a restart until the packs have been surveyed.

**Test.** `TestTheOnlyMachineWithTheSamplesStays` and `TestRetirementsAtOnceDoNotCountOnEachOther`, in `internal/hq`.
