# idle-rules: adding a farm again after a restore stopped its own rules

**Found by** an independent test of the operator's tools. A farm that the backup lacked ran its rule with `only farm 2` until the layout was imported again.

**Cause.** The farm gave its rules back while the catalogue could not run them, so they were kept as removed ones. Nothing looked at them again.

**Fix.** A change of the catalogue puts in force those that it can run, in the same version (`restore.WakeRules`). So too for a lost sensor's rules, and a rewording.
It leaves out one that a later list lacks, or that a person has since written again. It stops when health no longer tells of the restore, so that no import surprises anyone months later.

A first try matched a rewording to its rule by name. An independent test removed that rule, and the rewording came back as a new one (`TestARewordingThatAFarmGaveBackGoesWithItsRule`).

**Cost.** That import's count of rules, and its check of their load, leave these out. They had passed that check before the restore.

**Test.** `TestARuleThatAFarmGaveBackRunsOnceTheCatalogueAllows` in `internal/hq`.
