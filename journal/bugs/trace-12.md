# trace-12: An HQ machine that returns answers with trends that lack an import

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** Cut `hq-3` off, import a day of trends at `hq-1`, and reconnect 5 s later.
- **Expected.** 503 until it has the rows.
- **Got.** 200 with no rows, for seconds.
- **Repeats.** 3 of 3, for 2.6 to 4.4 s. The control passed 2 of 2.
- **Cause.** `internal/hq/trends.go`, `pullTrends`, sets `isFilled` once, even if every pull failed. Nothing clears it.

**Open.** No fix is in force.
