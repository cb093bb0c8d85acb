# seamless-step: a step back hides inside a message of a shuffled backlog

**Found by** `TestAStepBackInAShuffledBacklogLeavesNoHole`, on drawn gateway 500655. 11 of 30,000 left a hole. The test looked only for holes, and so missed worse.

**Cause.** A message that passes over just as much as the step goes from one run to the other with no break in its stamps. Dating took a step to lie between pieces, at a link with a rival.

| Gateways | What went wrong | Fix |
|---|---|---|
| 500655, 900251 | The first run's last pieces on time were taken to lead up to the new live ones, which so kept the old offset, some for good | They don't count if another chain shows a second run (`afresh`) |
| 900883, 914764 | With that mended, the step was put at the outage's start | It lies beside that other chain (`besideSecondRun`) |
| 504151, 515141 | The message repeated a stamp, which passed for coarse stamps, so nothing was unstacked | One repeat that the step explains does not (`hasCoarseStamps`) |
| 500000, 503211 | Samples of one stamp changed places, with no mark | Only the source knows which is which. All that were shown twice are marked, if some message passes over what others have (`mayBeInAPiece`) |

| Of 15,000 drawn | Before | After |
|---|---|---|
| End with the wrong offset | 101 | 0 |
| Have a misdated sample with no mark | 360 | 0 |
| Samples marked | 1.14 million | 2.03 million |

6,000 gateways of `TestADrawnSampleIsAtItsTrueTimeOrPlainlyLate` have the same counts as before.

**What failed.** Counting only the breaks after a fast clock's last piece changed nothing, since the second run is looked for first. Mending only clocks that are put right left 62 slow ones wrong.
Counting any message that passes over a stretch marked a live step back, whose message the log has in order of stamps. It must pass over part of one run.

**Test.** The same one, which now also wants a mark on each misdated sample, and has those gateways. It fails on each without the fixes.
