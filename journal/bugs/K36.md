# K35, K36: reasons that name two causes

**Found by** runs of a real partition (K35) and the audit's `no-quorum` story (K36).

| Reason | What nobody could tell |
|---|---|
| An open `source_silent` | A silent gateway from one that is cut off or behind. The words name all three, and the simulation checks each earlier revision against what had been acknowledged. The partition was not run again |
| `farm_unreachable`, with no quorum and the link up | With no leader a farm connected only to bring a new alert, so until then headquarters heard the same nothing as with the link down. The words name both |
| `edges_away`, for edges that never return | A dead edge from one that is switched off. `copies_lost` would be a guess until someone replaces or retires them |

**Fix of the second.** An edge that has had no leader for 30 s connects as a messenger, and says so every 2 s (`uplink/messenger.go`). Every machine of headquarters hears of it (`hq/unled.go`).
While that word is fresh and the farm's own connection is gone, what has not arrived is `no_quorum`. It costs a farm with no quorum one idle connection.
If a lone edge has the only route and the others have a leader, the code is the same. The words say only what that edge knows.

**No fix is possible for the others.** A dead gateway and one whose cable is cut send the farm the same nothing, until the second returns. So do an edge whose disk has burnt and one that is switched off.
A farm whose edges are all off and one whose link is down look alike too, and both are `farm_unreachable`.

**Test.** `TestARecordTellsALostQuorumFromALostLink`. `TestASilenceIsOpenWhetherOrNotItsSamplesWillCome` plays both gateways. On a real cluster with two edges of three killed for 5 minutes, the record said `no_quorum`, and was complete after their return.
