# seed-71850036: a gateway's outage is listed as `not_dated`

**Found by** a sweep of the simulation.

**It showed** in first revisions, which listed 5 to 20 s of an outage as an open `not_dated`, in place of `source_silent`. The gateway's clock was right, and the farm had nothing that could belong there. The records ended complete.

**Cause.** The gateway sent each flush newest first, to slow disks, so its times were in doubt when it was cut off. Two things then overreach:

- `Wait.Ahead` ends at the last arrival in a doubt, even if that message's stamps did not go back. Here it ended 8 ms after the newest sample.
- `excuseUndated` in `edge/source` renames the whole of a silence that meets that span.

**Fix.** That span now ends with the last entry that came late, as the logs show. One function now gives a piece's reasons from ranked causes, and splits a silence where a cause ends (`edge/source/reasons.go`).

**What failed.** Splitting alone left 8 to 16 ms as `not_dated`. Ending the span in the watch broke [seed-71940005](seed-71940005.md), since silences go by the same field.

**Tests.** The seed, in `once_failed.txt`, and `TestEachPartOfASilenceGetsTheFirstReasonThatIsTrueOfIt`.
