# backlog-7: while an overloaded farm catches up, a revision gives `seal_mismatch`

**Found by** `windsnap bench backlog --seed 41201`, at full size on nine busy cores.

**It showed** in one alert. Revision 3 listed its rolling mean as `seal_mismatch` for the whole window, and the checker found nothing in the run that makes that true. The record ended complete.
The same run had 145 late alerts, by up to 203 s, as in [backlog-5](backlog-5.md).

On 1ebae049, with seed 41101 on eight cores, 1 of 201 alerts had no record when the run was stopped, 309 s after its story. Promise 3 allows five minutes. A run on 0ecab950 ended whole.

**Cause.** Neither was diagnosed.

**Test.** The first run is an expected failure. It depends on timing, and has shown once.
