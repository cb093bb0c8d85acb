# clock-10: a field clock's step makes a record partial with nothing lost

**Found by** an independent test of dating on real processes, in nine of nine clocks that stepped. Their alerts and times were right.

An estimated offset is late by its gateway's delay, which was 0.1 to 0.2 s. There were three cases.

| The record listed | Cause | Now | Test |
|---|---|---|---|
| A sample or two that it had, as `source_restarted` | The estimated run came first, and ended among the next one's first samples | An overlap of up to 2 s between two offsets is one stream (`edge/series/seam.go`). The record is complete | `TestRecordIsCompleteThoughAClocksRunsOverlapALittle`, `TestOnlyAnOverlapThatNoDelayExplainsIsASecondRun` |
| A pause of 0.1 s | The estimated run came second | Two worlds: a step that costs as long, behind no delay, gives the same input. It stays listed, and says that samples may have been lost, or none | `TestASeamsWordsHoldWhetherOrNotSamplesWereLost` |
| 7 s and 2 s, after a fast clock was put right in an outage | A real loss. One message held both runs, and a repeat in its original's own message always passed for a resend | It is a second run if new stamps lead up to it, or another sensor has new values there (`edge/dating/resend.go`) | `TestASteadySensorKeepsBothRunsOfOneMessage`, which kept 780 of 850 |

**A wrong guess** was that the third record had those samples. The test had counted only a sensor whose values all differed. The steady ones lacked them.

**Not chosen.** Headquarters could have left out the overlap's entry. Its samples would still have had a second incarnation, which every verifier wants declared.

On real processes, three of the nine records are now complete, and six list only their pauses.
