# The tail of pictures after a failure, on real wiring

## The problem

`site-failure` had a median of 0.55 s, and a p99 of 18 and 26 s. Gateways' timeouts explain 5 s of that.

## Method

Throwaway log lines gave each pull, wait for dates, look, late span, repair and verdict, and were merged by time. Two things were traced.

- **The simulation,** where only timers take time: `TestPicturesOfFieldGatewaysGoOnWhenAnEdgeFails`. It has three gateways a turbine, and a window that ends every 300 ms after the fault. Its gateways leave after 3.1 s.
- **A short `site-failure`** on real processes: 20 to 27 turbines, six edges and a fault every 18 s, on six or eight cores.

## Timers

The figures are from the story in which an edge freezes for 6 s. Each row has the changes above it too.

| Cause | Change | Slowest picture, of windows that end after the gateways have left | Last picture that needs a held gateway, from its leaving |
|---|---|--:|--:|
| | None | 17.7 s | 6.1 s |
| A resend, or a woken edge's copy, put a right clock in doubt for 1 to 10 s. So did a late first entry at a new primary | Repeats that come on time are no news. A doubt ends once one run of stamps leads from before it to the old lag (`dating/caughtup.go`). A new watch recalls the log (`source/rewatch.go`) | 16.6 s. Cut off, 5.8 s became 2.4 | 2.9 s |
| The woken edge reported what it had doubted while it was away. Nobody owned that wait, which took 15 s and a look to end | An edge that has been dropped forgets its doubts, as one that has stopped does | 2.4 s | 2.9 s |
| The gateway's silence crossed the link. To take it back took two round trips, and two retries of a second | Pieces wait for a source that fell silent as an edge went, for 6 s at most (`source/heldup.go`) | Under 0.6 s | 0.9 s |

On real processes, a standby's copy of a window's end also made the primary forget what it had watched of those kinds. Their next late entry then began a doubt of 14 s.

## Repairs

Each edge took in late spans in rounds. Pulls, markers and new windows all waited for a round's end, and that for its switches' carries: up to 2.5 s after a fault.
Each channel now goes at its own pace (`source/repair.go`).

## Looks

A look dated every sample of its lanes, at 0.5 to 1.1 µs each. In the short run, single looks took 10 to 24 s, and changed nothing.
Looks also went in rounds, so each waited for the slowest of the round before.

A look now seeks evidence first (`series/evidence.go`): in the headers a time in the future or far back, a void or a mark, and in the samples an offset, or a stamp that goes back and is no exact resend.
With none, dating would change nothing. `TestDatingChangesNothingWithoutEvidence` holds the two together.

| Also weighed | Why not |
|---|---|
| Headers alone | They show neither an offset that the ledger has yet to commit, nor one sensor's step within a long message |
| Prove each resend by its values, in the log | It needs a read and a worker for each doubt. Stamps that climb unbroken to the old lag show as much, at once |
| Have standbys watch too | It doubles that part of the hot path |
| Delete the pauses between one turbine's looks | They are no throttle. A backlog would move once for each look |
| Delete the limit of eight looks | Each holds up to 12 minutes of a turbine in memory |

A turbine that has ever had an offset gets none of these short cuts, since a repeat may then be from before a step.
