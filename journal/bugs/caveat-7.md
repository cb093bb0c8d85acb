# caveat-7: An admin's offset mends no sample that is kept

**Found by** an independent test of the manual's stated limits.

**How it shows.** A historian that is steadily over 10 minutes late has its times moved. `--set 0` then mends only what comes later.

**Open.** No fix has been tried. `known/cases/caveat/offset_mends_nothing_kept.py` shows it.
