# seed-32000253: alerts name input as missing, on a clock that is just 2 s slow

**Found by** the seeds that once failed, on `10b25acf`.

**How it showed.** A clock stepped back 2 s in an outage. Confirmed alerts of that backlog kept 4 s in `without`, though all had come.

**Cause.** A watch went on doubting times that a look had settled, for the six minutes that the run lasted.

**Fix.** That of `e2d69452`: a look overrules the watch. With the hunks of it that fit `10b25acf`, the trace is the same up to 179 s, where the doubt now ends.

**Test.** The seed, and that commit's.

## A lost twin

On `5a0f4446` the seed lost one sample. Both runs had one value for one stamp, and the later passed for a resend, as in [K2](K2.md), though the other run had a hole for just that.
A twin fills such a hole only within a run's stamps. Here the samples before the hole had been [unstacked](seed-71002008.md), and so were of no run. A hole beside those now counts too.
`TestATwinFillsTheHoleBesideSamplesThatWereUnstacked` lost a sample in 37 of 1,500 drawn backlogs, and now in none.

**Left.** In about half of its orders, some of the seed's alerts are 1 to 5 s late. Their episode is shown in time, at a stamp from after the step, and gets its true time when the backlog has moved: [clock-11](clock-11.md).

## Open again

On 835b3df5, orders 1 and 3 of the first six confirm a backlog's alerts, withdraw them, and raise them at their true times 35 s later. Their clock had stepped back 2 s in an outage, and the backlog came in no order. Order 0 passes, and failed likewise on 6110264c. On 6faf387b, 5 of those six orders passed, so this may be new. It is not traced.
