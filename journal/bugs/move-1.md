# move-1: a record's last revision keeps a related stream's times from before a move

**Found by** repeating the story of [seed-71000283](seed-71000283.md): 4 of 70 runs with the backlog newest first, and none of 85 with it oldest first.

**It shows** thus. A reboot in an outage puts right a clock that was 5 s fast. The last revision, which is partial, has power that was taken at 21.037 s at 16.039 s, under the old offset. No rule reads power.

**Cause.** Under the old offset the backlog joins the first run with no break, so it takes 10 s of live samples to be sure that the clock was put right. Snapshots waited only 5 s.
A revision was saved at 65.5 s with the old times. The move came at 66 s, and its pieces crossed at 72 s. But revisions are 15 s apart, and the story is judged at 80 s.

**Wrong guess.** That the record never got the moved copy, because no rule reads power.

**Fix.** Snapshots wait for as long as a fast clock's samples would be on time with no offset (`edge/dating/watch.go`).

**State.** Mended. The story passed 150 runs of 150.

**Tests.** `TestSnapshotsWaitWhileAFastClockMayHaveBeenPutRight` and `TestSignsOfLifeMoveWithTheirSamples`.
