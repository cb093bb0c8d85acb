# caveat-7: An admin's offset mends no sample that is kept

**Found by** an independent test of the manual's stated limits.

**How it shows.** A historian that is steadily over 10 minutes late has its times moved. `--set 0` then mends only what comes later.

**An attempt.** A clock said whether its only evidence was a lag from the start. An admin's 0 then had looks go through the logs from its beginning, 12 minutes at a time, and move its samples back.
That mended this case, on real processes too. It was undone for [pry-8](pry-8.md) and [pry-11](pry-11.md), which are worse.

Moving them only if the source stays as late after the 0 has not been built. It needs a note in the ledger, and would still misdate the past for an admin who sets 0 first, and mends the clock next. The request would have to say that it is meant for the past.

**Open.** `known/cases/caveat/offset_mends_nothing_kept.py` shows it.
