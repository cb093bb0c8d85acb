# trace-10: Coverage says that no data arrives from a turbine with a slow clock

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** A field clock is 60 s slow. Its samples come ten times a second, and raise an alert.
- **Expected.** The turbine is watched, or the reason is true.
- **Got.** `watched` is 0, with "no data is arriving". A real outage would look the same.
- **Repeats.** 2 of 2. The control passed.
- **Cause.** `internal/edge/flow/status.go`, `watching`, asks only the front. Reviews judge all these samples.

**Open.** No fix has been tried.
