# Work that grows with lateness

## The problem

The scheduler orders work, and does not bound it. Each collapse so far was some work that cost more the later the farm was, so that being late made it later.
This lists what an edge does because input is late, resent or in doubt. Paths are under `internal/edge`. A test in bold counts at two sizes, or against a fixed cost for each sample.

## Taking in

| Work | Bound | Test |
|---|---|---|
| A backlog's entries | One helping of each edge ahead of live samples (`ingest/gate.go`) | `TestBacklogsGetTheSpareCapacityAndNoMore` |
| A backlog at QoS 0, which can't wait for a turn | About 200 kB/s for each connection, until its socket is empty | `TestABacklogAtQoS0IsTakenWithinASecond` |
| New connections, and what they resend | While the edge owes answers for backlogs, one for each time that the farm has worked off its queues (`ingest/door.go`). All may come in together when it has caught up | **`TestGatewaysThatResendAtQoS0PileUpNoWork`**. The batch and line servers share the door, and have none of their own |
| What a gateway sent before it left | A batch backlog is dropped, and so is a line write that waits for its turn. The rest is read, up to its socket's buffer. An offer that is already on its way is logged | `TestABacklogLeavesTheGateWithItsGateway` |
| Offers that wait for an answer | A reminder, and no copy. Each costs the same however many wait | **`TestAnEntryCostsNoMoreWhenTenTimesAsManyWait`**, `TestResendsWaitForRoomInTheMesh` |
| Quick answers while a backlog waits behind live samples | A sync for each entry, until that backlog has ended, or for 10 minutes after its last part (`keep/backlogs.go`) | `TestAGatewayThatSendsLiveSamplesFirstGetsToItsBacklog` |
| Logging a resend | A batch once in 30 s, and a twin's copy never. **A field gateway's is logged each time,** since its arrival counts as a hearing. Only the door bounds those, and an edge that is alone owes no answers by that measure | `TestATwinsSamplesAreLoggedOnceAndAcknowledgedFromTwoDisks` |
| Sparkplug data that is read after its node has gone to another edge | It is parked, and read again by the clerk of any edge, with no turn at the gate. Once for each | `TestWhatWaitsInMemoryIsBoundedForAllNodesTogether`, for memory only |

## Source stages

| Work | Bound | Test |
|---|---|---|
| Sifting a resend | Itself, and about two copies of its span (`series/sifted.go`). The first after a lane has moved reads all copies | **`TestTheHundredthResendCostsWhatAnEarlyOneDid`**, **`TestAResendThatGrowsCostsOnlyItsOwnLength`** |
| A proved resend, in a feed | One time for each sensor, and only under a rule of silence | The same |
| A resend that values can't prove: of steady sensors, rounded times or a turbine with an offset | Feeds and watches get it whole. A sensor keeps about 1,024 copies, and an outline 1,024 pieces | None |
| A backlog, in a feed | Decoded once, and unpacked 256 kB at a time | `TestAFeedKeepsLittleOfABacklogButHearsAllOfIt`, `TestAFeedThatWaitsKeepsLittleOfABacklogBehindIt` |
| Another gateway's signs of life | No late input unless they change a value | `TestGatewaysAtDifferentPacesBringNoLateInput` |
| Finding what a backlog's periodic samples have changed | Nothing beyond its own chain, also if the lane has moved (`series/passing.go`) | `TestANewFeedConfinesABacklogFromBeforeItBegan` |
| The same for switches, and any other late entry | 64 entries and 20 ms for each report, and the one that passes that. That one reads all copies around it, and a switch's notices since its last carry | None. It took 1% in `stages` |
| Reports of late spans | One a second in the middle of a backlog | `TestTheMiddleOfABacklogIsReportedOnceASecond` |
| A backlog's notices to each report-on-change kind | Two for each second of a message | **`TestABacklogsMessageLeavesAFewNoticesHoweverManySensorsItHas`** |
| Carries | **Each reads the signs of life from its late span up to the present.** A busy edge makes fewer and larger ones | None. They took 1% in `stages`, and 4% in `backlog` |
| Health's count of sensors | What is new since the last count (`source/valued.go`) | **`TestACountOfSensorsCostsWhatIsNewInABacklog`** |

## Doubts

| Work | Bound | Test |
|---|---|---|
| Dating the outline of a backlog that comes in order | Under two pieces a message (`dating/drift.go`) | **`TestABacklogCostsItsWatchUnderTwoPiecesAMessage`** |
| The same, if it comes beside live samples | The same | **`TestABacklogBesideLiveSamplesCostsItsWatchUnderTwoPiecesAMessage`** |
| The same, if it has gone back | Each sensor's, twice a second, under its lane's lock. About 25 pieces for each run of stamps, and 1,024 at most | None |
| A look that finds no evidence | The headers of its doubt, and the samples since the last look's, about a million at a time (`source/search.go`) | **`TestLooksAtAnOldBacklogReadEachSampleAboutOnce`** |
| The same, beside live samples | The samples from the backlog's newest on, for each look. Their order is no evidence (`dating/overtaken.go`) | **`TestALookAtABacklogBesideLiveSamplesDatesNothing`** |
| A look with evidence, or at a turbine that has had an offset | **All that came in 12 minutes, for each look.** Such looks share the scheduler's room, and one that is larger goes alone | `TestALookUnpacksALargeBacklogInParts`, **`TestALookWithEvidenceDecodesEachSampleAFewTimes`** |
| A pull into a time to which doubted samples may move | **All of the group that came during the doubt, for each pull** (`source/wentback.go`). Only if its stamps have gone back | None |

## Judging and recording again

| Work | Bound | Test |
|---|---|---|
| Reviews | One for a span that is listed again while it waits. Each reads its task's warm-up | `TestASpanThatIsListedAgainWhileItsReviewWaitsIsJudgedOnce`, `TestASlowBacklogSharesFewReviewsOnABusyEdge`, `TestATaskThatRestsJudgesABacklogOnce` |
| Reviews for input that was out of reach | One in each view, and then after pauses that double. None for arrivals alone, while an edge is dead (`flow/blind.go`) | `TestATaskLooksForArrivalsAgainOnlyWhenEveryEdgeIsInReach` |
| What reads hold at once | 64 MiB for each processor and class, or one larger read (`sched/room.go`) | `TestReadsWaitForRoomInTheOrderOfTheirNeed` |
| Any read of a span that was resent | **It decodes each copy,** once, and holds only the first | **`TestAReadOfABacklogDecodesItOnceAndAllocatesLittle`** |
| Another edge's read whose asker has gone | Dropped if it has had no turn in 10 s | None |
| Pieces that are sent again | A few for a backlog, however it is listed | `TestABacklogThatIsListedInSliversCrossesInFewPieces` |

## What is left

A field gateway's resends stay in the log, so every later reader pays for them. To log only their hearings would end that, and takes a new kind of entry.

An edge that is alone acknowledges nothing, so its gateways resend for as long as that lasts. With 36 turbines it used 1.7 of its 2 cores, and stayed at about 3,000 MiB from 100 s on.
Its heap was mostly entries and parked Sparkplug data that waited for a second disk.
