# pry-5: OPC UA changes that are published a second late lose alerts

**Found by** an independent test of the latest fixes.

**How it showed.** With source times 0.7 to 2.5 s behind the server's, alerts of `for 5s` were withdrawn, or never cleared.

**Causes.** A lag of under 2 s counted as none, so a steady value's sample was dated after the next change. And the fix of [cable-2](cable-2.md) counted quiet from the publishing, which left a hole after each change.

**Fix.** Any lag of over 0.25 s dates those samples, and quiet counts from the change's own time, with that lag.

Until a sensor first changes on a connection, it goes by the least lag of the server's other nodes, if that is 2 s or less.
Taking any lag failed: an independent test gave one unrelated node a lag of 300 s, and a steady gate was then dated too early to open. A first value whose time is ahead shows a fast clock, which had made the sensor silent.
The first fix had also left it silent after its first change, for as long as its lag, since its samples waited to pass the times of the earlier ones.

**Tests.** `TestASteadyValueIsSampledByItsOwnClockWhateverTimesItHasHad`, `TestASteadyValueGoesByTheLagOfOtherNodesUntilItChanges`, `TestASteadyValueIsNotSilentWhateverItsLag`.
On real processes, lags of 0 to 30 s gave the right alerts and no silence. So did controllers and servers that were up to an hour fast.

**The farm can't tell** where no other node has shown the sensor's lag, or that is too long to risk. Until the change, a server with no lag and one with any lag send the same bytes: an old source time, and word that the value is right now.
The first must get its samples at once, or its alerts are late. In the second, those samples then lie after the change. A lag of up to 0.25 s is as long as publishing can take, and counts as none.
Likewise, one first change with a stale time looks just like a slow clock, and dates the steady samples until the next.

**So the site declares.** With `yes` or `no` under `on change`, the farm makes no sample and guesses no lag. `catalog browse` drafts `yes`. Every import asks about each node whose cell is empty, and a connection names a sensor once a change of its has been overtaken.
`TestANodeWhoseTimesLagIsRightOnceItIsDeclared` has both worlds, and `TestAnImportAsksHowEachUndeclaredNodeReports` the question.

**Not built.** Moving the change to after those samples would alter a source time, and those of all changes within the lag.

**Independent reader: not ended.** A declaration parts the two worlds, so they are no excuse. With an empty cell the farm makes good samples of a value that had already changed, and keeps them once it knows that.
A question at the import and a warning afterwards are no fix. It would take voiding those samples when the change comes, as a resend's second copy is voided, or refusing the empty cell for new nodes.

**Ended.** A late change now [takes those samples back](../overtaken-samples.md), and an empty cell means what it did.
The expected failure is now `TestALoneSteadyValueLiesBeforeItsFirstChange`. It used to look at the order in which the protocol gave its readings, which nothing can mend. It now looks at what the farm serves: no old value after the change, no gap, and nothing moved.
`TestAChangeThatIsPublishedWhileNoEdgeRunsTakesBackWhatItOvertakes` has a restart, and `TestALateChangeTakesBackTheSamplesThatItOvertakes` has faults, alerts and records.

**A second reading: ended.** The test is stricter than the one that it replaces: six lags, and values as well as order. Only the source knows the two cases that are left.
One is a value that changes twice while no edge is connected, the first time before the last made sample. A single change gives the same first value, and in both the server had said that the old one held. To void all that any lag could have overtaken would cost every such sensor ten minutes of true samples at each outage.
The look at the logs after a first value was one try of 2 s, so old samples stayed if their edges returned later. It now goes on until it has seen a copy of every entry, and the test of a restart has that case.
