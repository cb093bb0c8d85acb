# steward-4: a line that is cut inside a number is stored

**Found by** an independent test of the operator's tools.

**How it showed.** A logger's line ended at `15` of `1500`, two cells early. The power was stored as 15 kW.

**Cause.** Short lines passed, since some writers leave off empty cells at the end.

**What failed.** To leave out a short line's last value if hardly any of the first rows is short. An independent test of that found sound files that lost values, or were refused, once their last sensor was out of order for a while. It is undone.

**Open.** A lone short line looks the same in both kinds of file. One that has an empty last cell somewhere would show that its writer leaves none off.
