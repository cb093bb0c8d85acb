# plug-23: with no rebirth, one edge's restart leaves steady switches unknown for good

**Found by** an independent test of the clients and connectors.

**How it showed.** A bridge relayed no commands, and its aliases were declared fixed. It moved and lost nothing, but the turbine's state stayed unknown, so a gated rule missed an overheat.

**Cause.** The numbers were held against the last connection's only at the next birth. By reading, the same held for a connection that outlasts its edge's absence.

**Fix.** The clerk does that with no birth, for each device whose data can be read, quiet ones too (`mqtt/unborn.go`). It logs a Resume, so that the new connection's end counts, and the next move goes on from it. An Affirm would also have ended the doubt about a lost change.

**What failed.** Vouching at once for messages with no timestamps. A full queue's gap comes later, and could not be dated back into the move. Two existing tests showed that.
And looking in the logs under the node's lock, which held up its live messages, and hung seed 978000105.
An independent test of the fix found that a device which is born again in a move logged no numbers, so that the next move blinded it. It now does.

**Test.** `TestASwitchIsKnownWithNoBirthIfTheNumbersGoOn` failed before. So did 12 of the 16 seeds from 978000101 on, with `-draw switches`.

**Cost.** One note for each node, which lists its devices, and the looks in the logs that a rebirth would have had.

**A second fix.** With no birth there is no `bdSeq`, so one in 256 of the moves that lose messages passed for whole. Numbers now follow on only if the first message's stamp leaves no hole of 16 times the node's longest recent pause (`field.LeavesAHole`). The stories "move that loses a round" and "long move" of that test show both sides, and the first failed before.

**Two worlds.** A bridge takes 3 s to move. In one world the node sends nothing meanwhile. In the other it sends just 256 messages, one of them a change, and the bridge drops them all.
The farm gets the same bytes at the same times, since `seq` has 8 bits. "fixed, birth, move" of that test plays the first, and `TestKnownAQuietNodesMoveThatLosesARoundIsSeen` the second, as an expected failure.

| Weighed | Why not |
|---|---|
| Mark each value as unsure after a move with no birth | A bridge's full queue can drop 256 with no move, so the mark would have to be on every relayed value, always |
| MQTT's packet identifiers | A bridge may choose any, and all its nodes share them |
| A declaration of the node's highest rate | No site can promise that a trip brings no burst |
| Mark values only after a move whose stamps leave a hole | A burst of 256 needs no more time than the node's usual pause, and longer holes are caught already |

**A reader's verdict: not ended.** The input is the same, but the farm shows the old value as known, which is true in only one world.
