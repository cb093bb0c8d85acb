# caveat-7: An admin's offset mends no sample that is kept

**Found by** an independent test of the manual's stated limits.

**How it showed.** A historian that is steadily over 10 minutes late has its times moved. `--set 0` then mends only what comes later.

**Fix.** A clock says whether its only evidence was a lag from the start (`Presumed`). An admin's 0 refutes such a clock, and looks then go through the logs from its beginning, 12 minutes at a time, and move its samples back (`edge/dating/refuted.go`).

**Not chosen.** Applying every admin's offset to the past. An admin may set 0 just before putting right a clock that had stepped back, and right samples would then be laid an hour back, on others.
And samples under 10 minutes late keep the times that were sent, as `unverified`: nothing says since when an admin's figure has held.

**Cost.** The turbine's logs since then are written again, and judged again. A 0 for a clock that has truly been slow from the start misdates its past too.

**Test.** `TestAnAdminsZeroMovesBackOnlyWhatWasPresumedSlow`. The script that showed it on real processes passes.
