# loose-checks: the simulation excuses more on wrong clocks than the promises do

**Found by** an independent reading of the checks that came with judging by true times. Each is in `internal/testbed/simulation`. Until they are narrowed, a seed that passes proves less.

| Check | Lets pass | Promise |
|---|---|---|
| `provesStepBack` | An alert 18 s and two flushes late, after any step back, even one under 2 s | 7 |
| `match` | Any time, value and end for an episode from before its rule that crosses a step forward | 8 |
| `wasUnverifiedIn` | Any revision of a complete record that has one unverified, misdated stream | 4 |
| `passesForRight` | A lone switch's change that is over 2 s wrong with no mark, if its acknowledgement was slow | 6 |
| `fetchUnjudged`, `checkLostDisk` | Spans declared deaf or lost, with budget left. The second doesn't bound the span | 8 |
| `whyNotAt` | A lone switch's marked, late change at any earlier time | 6 |
| `steppedOver`, `declaresStep`, `onceOverlapped` | No contiguity where runs crowd, and `source_restarted` for an overlap that has since gone | 2, 4, 6 |
| `wandered` | Samples that vanish between revisions, and false interim reasons, after any event of a field clock | 4, 5 |
| `untrueOfTheSource` | Any of a source's reasons for a switch within a leap | 4 |
| `leaps` | An unlisted empty end beside a batch gateway's noted step | 4, 6 |

The last test of `pages/test/week.test.js` now kills the leader, so the case of a leader that survives without its quorum needs a test of its own there.
