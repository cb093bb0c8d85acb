# seed-6001657: a record lists a millisecond as silent, with nothing lost

**Found by** the seed in a new order of goroutines. It had been kept for [K17](K17.md).

**It shows** at a batch gateway's reboot in a blackout of half a second, with a muted edge and an emptied disk around it.

**Cause.** It was traced with a print of each read and pull. Two unacknowledged samples were in a section that the recorder had filled earlier, and by the time of the pull in no log.
So they must have been gathered from the disk that was then emptied. Headquarters got them, and the piece before was read from the logs. That ended a millisecond after the last sample that the farm still had, and so listed the millisecond as the start of the reboot's silence.

**Wrong guess.** That it came with the changes in [source-cost.md](../source-cost.md).

**Fix.** When the view changes, the recorder forgets what may have come from other edges' logs, and it is read again (`forgetBorrowed`).
A farm can still lose a piece that has left. So headquarters lists no gap that lies between consecutive sequence numbers of every sensor, with no pause (`isSliver`).

**Tests.** `TestAPieceHasNothingThatWentWithAnotherEdge` and `TestAGapBetweenConsecutiveSamplesIsNotListed`. Each failed without its fix.
