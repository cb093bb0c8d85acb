# flush-1: a fast clock that was put right kept its offset for good, if each flush was several messages

**Found by** playing drawn gateways against the fix of [retry-7](retry-7.md). A story of the simulation then showed it on the code from before.

**It showed** with a gateway that sends every 5 s, in several messages. Its clock was 8 s fast, and was put right. All later samples were dated 7 s early, and so was a confirmed alert.
A clock that was set back part of the way in a backlog kept its old offset too.

**Cause.** A step back was seen only in messages that kept one pace, and the messages of one flush each have another lead. After a backlog, the pace no longer began with the step.

**Fix.** A slower watch follows the greatest lead of each burst of messages (`ingest/field/level.go`). It takes a step back once that has held for three bursts and 10 s, if the times went back and have run on since, or once it has been on time for 30 s.
It first asks the logs whether another edge has had a greater lead.

In 800 drawn gateways, with steps, backlogs, resends and changes of edge, that halved the misdated samples, and made no gateway's worse.

**Cost.** A gateway with a fast clock that sends over 2 s of samples again, and then stays exactly as far behind, now looks set back. Its samples are then dated late by that delay, as [K32](K32.md)'s are.

**Fix of the rest.** That watch missed a step part of the way, out of order or at several edges. One function of all the logs has replaced it, and a resend is no longer taken for a step ([dating](../dating.md)).

**Tests.** `field/level_test.go`, `TestAStepBackInABacklogThatComesNewestFirstMovesItsOverlap`, and `TestFastClockIsPutRightThoughEachFlushIsSeveralMessages` in the simulation.
