# trace-5: A snapshot by hand is saved as complete without a change that the farm had

**Found by** an independent test of the core, which checked its record against the promises.

- **Steps.** Take a snapshot by hand while a gateway is cut off. The link goes down. Another gateway reports a door's opening late, and the first sends its backlog. The link returns 15 s later.
- **Expected.** The first complete revision has the opening.
- **Got.** Revision 2 is complete, and shows the door shut throughout. Revision 3 is complete too, and has the opening. Revision 2 is served as complete for good.
- **Repeats.** 3 of 3. The control passed 2 of 2.
- **Cause.** `internal/edge/state/outdated.go`, `outdateUnfinished`, passes over `alert.ByHand != nil`. So only `takeByHand` can mark one as `Checking`.
- **Elsewhere.** Samples that are being re-dated, and the snapshots that windsnap takes for late streams (I7).

**Open.** No fix is in force.
