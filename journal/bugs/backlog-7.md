# backlog-7: while an overloaded farm catches up, a revision gives `seal_mismatch`

**Found by** `windsnap bench backlog --seed 41201`, at full size on nine busy cores.

**It showed** in one alert. Revision 3 listed its rolling mean as `seal_mismatch` for the whole window, and the checker found nothing in the run that makes that true. The record ended complete.
The same run had 145 late alerts, by up to 203 s, as in [backlog-5](backlog-5.md).

On 1ebae049, with seed 41101 on eight cores, 1 of 201 alerts had no record when the run was stopped, 309 s after its story. Promise 3 allows five minutes. A run on 0ecab950 ended whole.

**Cause.** Late pieces and the seal that goes with them travel apart. Headquarters joined them by waiting 10 s, and then compared the new pieces with the old seal.
The missing record was not diagnosed. It is lateness, of [backlog-5](backlog-5.md)'s kind.

**Fix.** The ledger marks an unfinished alert's seals as outdated, in the entry that lists the late span. A step that differs from such a seal is `marker_not_arrived`.

**Not chosen.** Comparing the editions of seal and pieces. A gap's retry often has the late samples before the ledger lists them, and a seal that is made again with the same sum keeps its old edition.

**Cost.** Such an alert crosses the link up to twice more for each time that it is sealed again.

**Tests.** `TestSealsAreMarkedFromLateInputUntilTheNextHaveCome` and `TestAStepThatTheFarmWillSealAgainIsNeitherWrongNorChecked`. The simulation now allows `seal_mismatch` only beside a cause that is listed as on its way.
The full-size run showed it once, so a run that passes proves little.
