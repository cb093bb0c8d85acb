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

## A look from within the backlog

**How it showed.** In orders 1 and 3, the backlog's alerts were confirmed at 153 s, withdrawn at 157 s, and raised again 1.5 s further on.

**Cause.** A look dates all of a turbine's kinds, from the earliest arrival that any of them still doubts. The rule's kind was proved first, with its stamps kept, and its alerts were confirmed.
The doubt of the kinds that no rule reads had begun 0.5 s into the backlog, and its last look began there. That took the first message for a source that is live and a minute late, found a step, and moved everything.
A step of just 2 s is not needed: a right clock on a gateway that is always 3 s late was moved by 3 s in the same way.

**Fix.** No look begins within a backlog that was in doubt (`source/midbacklog.go`). Every edge follows those in the ledger, so that holds for a new primary too.

| Other option | Why not |
|---|---|
| Remember every look, as those that move samples are | A gateway that is always in doubt would have 10 minutes read at each look, and a new primary would know nothing |
| Have dating unsettle the backlog that it finds in the logs | It may see only a part, and undo a move |
| End a backlog at the ledger's last arrival | Tried. The report with a backlog's last messages can be replaced by the one that ends the doubt |

**Test.** `TestALookFromWithinABacklogMovesNothingThatWasProved` failed before.

**After a restart.** An edge that started after a kind's doubt had ended did not know of that backlog, and any new offset on the turbine had it look from within. In the test, a restart of all edges misdated samples so.
The ledger now keeps such backlogs for ten minutes (`state/backlogs.go`).
