# move-1: a record's last revision keeps a related stream's times from before a move

**Found by** repeating the story of [seed-71000283](seed-71000283.md): 4 of 70 runs with the backlog newest first, and none of 85 with it oldest first.

**It shows** thus. A reboot in an outage puts right a clock that was 5 s fast. The last revision, which is partial, has power that was taken at 21.037 s at 16.039 s, under the old offset. No rule reads power.

**Not diagnosed.** The checker doesn't find the sample twice, so the record seems never to have got the moved copy.

**Test.** `TestKnownARecordFollowsAMoveOfABacklogThatCameNewestFirst`, an expected failure.
