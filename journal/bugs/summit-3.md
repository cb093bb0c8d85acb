# summit-3: after an outage, one rule's flood makes another's lone alerts late at headquarters

**Found by** an independent test of the farm's limits.

**How it showed.** One rule raised 150,000 alerts in an outage of the link, and another one a second. The second's came up to 81 s after the link's return, on a busy computer.

**Cause at the link.** A rule with over 64 alerts waiting counted as a storm, however long the outage, and all storms' ended alerts went in order of time.

**Fix at the link.** Rules are parted at 64, 2,000 and 64,000 alerts, and each part is ranked by its own number (`ruleSizes` in `uplink/alerts.go`). `TestARulesFewAlertsOvertakeAnothersFlood` shows it. The finder's script was not played again.
