# brink-1: after minutes short of processors, a farm acknowledges nothing and does not recover

**Found by** an independent test at the limits. Three edges with 27 turbines had half a core each for four minutes. In 150 s with all their cores back, the median gateway went from 471 to 621 s behind.

**Cause.** A loop of five parts. A field gateway with no answer in 5 s went to the next edge, and sent the same again.

| Part | Fix |
|---|---|
| Each resend was sifted against every earlier copy, under the lane's lock | A lane remembers which few entries have all the samples of a span that was resent, and reads only those and what is newer (`edge/series/sifted.go`) |
| A resend from over 10 s back was not sifted. Feeds kept it, and it broke each watch's outline | It is sifted if it comes by another edge, or meets what has been resent |
| With a rule of silence, a feed was given each whole resend | It gets only when each sensor was heard (`edge/series/reheard.go`). If its frontier has passed that, the instant is listed as late, which it was not always before |
| Each new connection was served at once, and QoS 0 can't wait for a turn. So queues between edges grew until no answer was in time | While the farm takes over a second to work off what an edge has sent, that takes on one connection for each time that it has (`edge/ingest/door.go`). One whose gateway has left is dropped, as is another edge's read that nobody waits for |
| Each sensor's doubt was dated again twice a second | Not while its stamps only rise and no lag holds (`edge/dating/drift.go`) |

**Tests.** `TestTheHundredthResendCostsWhatAnEarlyOneDid` counts decodes, bytes and headers read, and bytes held. Before, ten times the resends cost 12 times the decodes.
`TestGatewaysThatResendAtQoS0PileUpNoWork` had 9 minutes of work queued, and now has 2.4 s. See also `TestAResendThatGrowsCostsOnlyItsOwnLength`, `TestAResendThatIsHeardBehindTheFrontierIsListedAsLate` and `TestABacklogCostsItsWatchUnderTwoPiecesAMessage`.
Two others hold the short cuts to the long way: `TestATestOfSilenceHearsEachResendAsAReadOfTheLogsDoes` and `TestADoubtThatOnlyDriftsEndsWhenItWouldIfItWereAlwaysDated`.

**Cost.** While an edge owes answers, a gateway that connects waits even if its samples are live. It is not heard meanwhile. A client that publishes before its CONNACK is let in at once, since QoS 0 can't wait.

**What failed.**

- The first sieve skipped the surplus copies' data, and still went through their headers. Its decodes were flat, and on real processes the farm collapsed as before: half of its time went to opening their segments' tables. The test now counts headers too.
- The door first went only by the gate's rounds. Connections that each bring under a turn's worth start none, so it never closed for those.
- To close the door for as long as the edge owes answers would lock gateways out of a farm whose rounds always take over a second. So it opens once a round, however long that is.
