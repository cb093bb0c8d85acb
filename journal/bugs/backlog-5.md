# backlog-5: while a full-size farm catches up, a first revision blames a sensor for one sample

**Found by** `windsnap bench backlog --seed 8802`, in its one full-size run, on an overloaded computer.

**It showed** in 4 of 201 alerts. Revision 1 lacked 20 or 40 ms of one fast sensor, as `source_silent`, though the gateway had sent that. Every record ended complete.
The same run had 96 late alerts, and sent 45 MB where one copy of its snapshots needs 37.

A second run, with about one core for each edge, never caught up. Its archive showed the causes.

| Cause | Seen | Fix | Test |
|---|---|---|---|
| Where the farm has stopped reading, some sensors are a sample short. A piece gave that **seam** as their silence, which headquarters takes for final | 826 such pieces | A piece ends 2 s short of there | `TestAPieceEndsShortOfWhereTheFarmHasStoppedReading` |
| A seam's late samples are checked before they are sent, so the gap beside it was filled a round trip sooner. The record then waited for nothing | In the code | That gap waits for its seam | `TestAGapIsFilledOnlyAfterTheSeamBeforeIt` |
| A gap's reason went by how far the farm had read when its pull ended | 1 of 9,863 pieces, in the run below | It goes by the pull's start too | `TestAGapThatTheFarmReadsDuringItsPullIsNoSilence` |
| Each sliver that the ledger listed had the rest of its window told again as `not_arrived`, and crossed by itself | 32,000 empty pieces, and 5,000 of under a second | Such a gap is left to its retry, and slivers go together | `TestABacklogThatIsListedInSliversCrossesInFewPieces`: 26 pieces, from 1,906 |

The guess that samples crossed twice was nearly wrong: that was 0.15 MB of 11.

With all but the third fix, 24 turbines on five overloaded cores broke promise 4 nowhere. They had 142 late alerts, and sent 28.37 MB where 28.15 are allowed. Of that, 0.025 MB was samples again, and 3,200 pieces were empty.

**A farm that was behind when its gateways were cut off.** A full-size run had 26 first revisions that said `source_silent` of samples which the gate had kept at their gateway.
Their words now say that the farm was behind when the connection broke (`edge/mesh/brokenoff.go`). They were first made `not_arrived`.
But when a gateway died while it was behind, in a starved run of `chaos`, that was untrue for 15 minutes, and held back its last 2 s of acknowledged samples.
With the edges squeezed onto four cores there were 11 more, where only a slow answer had held the gateway up. That run had 111 late alerts, and sent 37.0 MB against 36.7.
A gateway that dies after that message gives the same input, and `not_arrived` would then be untrue for 15 minutes. So the record says what holds for both:

- Five were open gaps, whose words already did: the gateway may be silent or cut off, or the samples on their way. The checker had allowed a gateway to be one second behind. It now goes by what each had been acknowledged.
- Six were seams, closed, with "The farm got nothing from this sensor". Headquarters now leaves a silence open where it runs into an open gap (`TestSensorsThatStopJustBeforeAGapAreNoBetterKnown`).
  A closed one says only what the farm had when it recorded that time.

The squeezed run was not repeated.

**Left.** The lateness, which [backlogs](../backlogs.md#what-is-left) has, and that 0.8% of the link. A new connection to headquarters knows of no earlier seam ([failover-seam](failover-seam.md)). And a gap waits only 30 s for the ledger to list its seam.

**The lateness** had [six causes](../reading-the-past.md#where-a-backlogs-seconds-went). With those mended, the full-size run had no violation on 32 cores.

**Gateways that gave up.** With the generators and all ten edges on 12 cores, 52 Sparkplug gateways had not caught up after three minutes. Each one's ping lay behind megabytes in its own socket, so it left after 5 s, and sent its backlog again.
Those resends made the work: of 430 processor-seconds, dating them under the lanes' locks took 73, sifting 49 and carries 37. With the first three changes, gateways still left 541 times in 75 s. That run was not repeated with all six.

A wrong guess was that TCP stalled on the edge's small buffer. A plain socket with that buffer moved 6 MB/s or more.

The megabytes came from the segment size. A client's kernel sizes its send buffer by that, and on the edge's own machine it is 64 kB. So 4 MB lay before a ping, and a blocked write waited for a third of that to drain.
The MQTT listener now gives Ethernet's size (`TestLittleOfABacklogFitsInALocalClientsSocket`). A plain socket then queued at most 1.3 MB, so a gateway that allows a ping 5 s still needs 260 kB/s, a little over the least that an edge reads.
To answer a ping before it has been read would make a gateway drop samples that the farm lacks, and to drop resends unlogged would rest on two edges' memories. Neither was built.

| Full size, on 12 cores, one run each | Sparkplug gateways left | The outage's last alert came after |
|---|--:|--:|
| Seed 470005, before | 49 times | 28 s |
| Seed 470006, with Ethernet's size set on the loopback device | Never | 22 s |

**Open: the lateness.** The limit is 11 s. Meanwhile the cores are full: the generators took 4.5, and the edges 8. Of the edges' 158 processor-seconds in the second run's first 20 s, taking samples in had about 37, the collector 18, carries 12, reviews' reads 11, peeks 11, tasks' progress 9, snapshots 10 and trends 5.

A backlog is now [judged once](../parked-frontiers.md), and with other changes that took the last alert of a small farm from 39 s to 24. A [reserved processor](../catching-up.md) then took a shorter story on 30 turbines from 13 s to 8.5. The full-size run has not been repeated since, and the bug stays open.
