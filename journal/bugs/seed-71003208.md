# seed-71003208: a source stays silent in a record while its backlog waits for its dates

**Found by** a sweep of the simulation. A first revision blamed a Sparkplug source for samples that had been acknowledged 14 to 26 s before.

**Cause,** from a print of every pull. The backlog put the source's times in doubt, so pulls waited. A waiting pull took back the silence only beyond the time that the source had reached, and this backlog lay before that.

**Fix.** It does so too where the ledger lists late samples, and says `not_arrived`.

**Two seeds that looked alike.** In 71004541 and 71004745 the same prints show a true `not_arrived`: the farm had the samples, and held them for their dates. The backlog was a blackout's, and the check expected such a wait only after a gateway's own mishap.

**Test.** `TestLateSamplesThatWaitForTheirDatesAreNoSilence`, in `internal/edge/source`.
