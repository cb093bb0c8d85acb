# seed-87000011: an alert is late after a field clock steps back

**Found by** a sweep of the seeds with twins. It failed in 8 orders of 8, from two causes. Every answer ends up right.

**A step of whole flushes.** The gateway flushes every 5 s, and its clock steps back 10 s within one. The second run's next flush then ends just where the first run's last began.
Both runs fitted that piece, and the wrong one was nearer in the log. So the step's first answer was taken back for 5.5 s. True alerts were withdrawn meanwhile, and one came 0.1 s after it was due.

**Fix.** Such a joint now loses to the one that came in turn (`dating/chain.go`).

| Which overtaken joints lose | Result |
|---|---|
| All | Drawn gateway 3002748 is misdated |
| Those whose rival came on time | The same |
| Those whose own run began in the flush that overtook them, if the rival came on time | It is right, and 2,500 new gateways have the same counts of misdated samples as before |

**A source that is not yet live.** In `-order 1000` the source has been on time for just under 10 s when its clock steps. A flush showed a step only against a live run, so nothing moved until the second run was live, and alerts came 15 s late.
Seed 92000841 is the same after a blackout: the step comes 13.6 s after the gateway's first message.

**Its fix.** A run that has been on time for 2 s counts as live if a step has cut it short (`isCutShort`). The only other chain to come must begin as it ends, go back, and have just the lag that this explains. A fast clock's backlog goes on instead, or comes in more pieces.

At first that held only for a source with no settled past, so seed 92000841 stayed late. It now passes in seven orders of seven.
With that, four of the 60,000 have fewer misdated samples. One whose clock steps twice in 10 s has more: its last run passes for a slow clock's, and is `unverified`.

**Tests.** `TestAStepBackOfWholeFlushesKeepsItsAnswer` failed without the first fix. `TestAStepBackInASourcesThirdFlushHasAnAnswer` was an expected failure, and `TestAStepBackInTheThirdFlushAfterAPauseHasAnAnswer` failed before.
