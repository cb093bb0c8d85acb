# verge-2: headquarters' memory grows while a farm that others save from is away

**Found by** an independent test at the limits.

**How it shows.** One farm's link is down, and the others raise alerts that save `from all farms`. Headquarters holds about 1.4 MiB more for each, on a small fleet, against 0.3 with all links up. No crash was seen.

**Cause.** A job keeps all its blocks' tracks while any part is awaited, for up to 30 days.

**Open.** No fix has been tried. A whole block's tracks could be dropped, and read again for the next record.
