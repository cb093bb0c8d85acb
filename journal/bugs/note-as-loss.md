# note-as-loss: a note on a silence had 32 days of trends summed again

**Found by** a model's check of the promises, on twelve turbines read by OPC UA and Modbus. After one edge was killed, an edge logged "summing trends again" up to 24,594 times, oldest first, ahead of the current rows.

**Cause.** Where a piece blames the source for a span that headquarters has filled, the uplink tells the ledger of a loss. It did that for a note too, whose span is empty.
The source stage carried the group's values again from that span's start, which is time zero, and the trends followed that entry.

**Fix.** A gap with no span is no loss.

**Test.** `TestANoteOnSomeSensorsSilenceIsNoLoss` in `edge/uplink`.
