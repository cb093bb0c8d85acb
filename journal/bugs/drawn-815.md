# drawn-815: a fast clock's backlog passed for that clock put right

**Found by** `go test ./internal/edge/dating -run ADrawnSample -gateways 1000`, at seed 815. The test draws only 300 by default.

**It showed** with a clock 17 s fast, which was put right while its backlog drained. The last 3 s before that were dated 17 s late.

**Cause.** A draining backlog is at some moment just as late as its clock is fast. Two resends kept it so for over 2 s, which is enough for a first answer that the clock has been put right.
Only a smaller lag could disprove that. The same stamps came again, in the run that was really put right, and that was not held against it.

**Fix.** Such a first answer falls if its piece follows on from the fast clock's, and a later run has its stamps (`isOfFastRun`).
Of 60,000 drawn gateways, that mends seeds 815 and 59034. Among the first 26,000, no other has more or fewer misdated samples.

**Open.** Seven of the 60,000 fail as they did before. Each has a fast clock that steps in or near a gap or a backlog. They are sorted by what shows, and not traced further.

| Seeds | Samples | What shows |
|---|---|---|
| 22196, 23473, 51609 | 10, 1,646, 200 | The clock goes from one error to another in a gap. Some samples get the other one's offset, and are not marked. Those of 23473 look 5 s late in coming |
| 34524 | 43 | The clock is 7 s fast for 5 s, behind a backlog. Those stamps are kept, and not marked |
| 53098 | 504 | One piece of a shuffled backlog seems live, and the rest go with it, 8 s late. They are not marked |
| 37320, 40929 | 16, 54 | They are 4 and 8 s out, and none is vouched for |

**Test.** Seeds 815 and 59034 are now always drawn. For what is open, `TestKnownAFastClockThatStepsBesideAGapIsDated`.
