# Open faults

These go against a [promise](../docs/promises.md), and could be mended. The [seeds that still fail](late-input.md#not-mended), and 52 violations in [one run of `flood`](measurements.md), are not yet diagnosed.

| Promise | Breach |
|---|---|
| 4, 8 | When later samples prove that a field gateway's backlog came from a fast clock, it is dated again. That can withdraw a confirmed alert, and revise a complete record |
| 6 | A record that is saved in the middle of that can hold a sample twice until its next revision. A backlog stays misdated if its clock is put right within about 2 s of its end |
| 6 | An MQTT message at QoS 2 with no time counts twice if it is sent again while its first copy is on edges that are away |
| 4 | If several Sparkplug devices share one kind, a gap of under 6 s in one of them isn't listed |
| 8 | A confirmed alert can be withdrawn because an earlier one, whose samples are lost for good, takes it into its episode |
| 4, 5 | An unacknowledged batch that one edge finds on its disk after a restart can leave a record partial for good, with `seal_mismatch` |
| 3 | With no quorum, a `silent` alert can be held back unseen, and has no record until the quorum returns |
| 7 | An edge that returns takes its turbines back before its rules have caught up. On a full farm their alerts can then be up to 5 s late, for about 10 s |
| 7 | With no quorum, alerts on a field gateway's backlog can wait for the quorum's return, and up to 11 s more |
| 7 | A storm of 60,000 alerts, or a backlog or blackout of a whole farm, makes alerts [seconds late](../docs/performance.md) |
