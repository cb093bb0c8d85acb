# drawn-815: a fast clock's backlog passed for that clock put right

**Found by** `go test ./internal/edge/dating -run ADrawnSample -gateways 1000`, at seed 815. The test draws only 300 by default.

**It showed** with a clock 17 s fast, which was put right while its backlog drained. The last 3 s before that were dated 17 s late.

**Cause.** A draining backlog is at some moment just as late as its clock is fast. Two resends kept it so for over 2 s, which is enough for a first answer that the clock has been put right.
Only a smaller lag could disprove that. The same stamps came again, in the run that was really put right, and that was not held against it.

**Fix.** Such a first answer falls if its piece follows on from the fast clock's, and a later run has its stamps (`isOfFastRun`).
Of 60,000 drawn gateways, that mends seeds 815 and 59034. Among the first 26,000, no other has more or fewer misdated samples.

**Seven more** of the 60,000 failed. Each has a fast clock that steps in or near a gap or a backlog.

| Seed | Samples | Cause | Fix |
|---|---|---|---|
| 23473 | 1,646 | A gap cut a flush short, so its last piece was as late as the run after the step. That passed for a change of delay | A chain's last flush begins no era (`onlyPasses`) |
| 53098 | 504 | One piece of a shuffled backlog had the lag of the clock put right, which a later chain then kept for it | Not if that chain has the stamps that follow the piece (`onlyPasses`) |
| 40929 | 54 | The second run's first flush joined the first run across a gap, and the step was put at a later weak link | It goes back to an earlier flush that has the new lag (`firstAsLate`) |
| 37320 | 16 | A run of one flush between two gaps kept an offset that put it 0.8 s after its arrival | It tries the next clock first (`fit`). It stays marked |
| 34524 | 43 | A run went 7 s back, and lay on another for only 0.2 s | Those are marked (`markGoneOver`). Nothing shows their offset |
| 51609 | 200 | Two steps of under 2 s added up in a backlog | They are marked (`markLeadUp`). Nothing shows their offset |
| 22196 | 10 | The test's fault: it dated a resend without the evidence of its values, which a look always has | The test gives that too |

**What failed.** The third and fourth fixes were first wider, and misdated more in seeds 11968 and 4338. Both now ask for a flush of its own.

Before that narrowing, 15 of the 60,000 had fewer misdated samples, and those two had more. Five had more marks.

**Test.** Those seeds are now always drawn, and 22196 is `TestADrawnResendThatIsAsLateAsALaterStepKeepsItsTime`.
