# time-5: a fast clock behind an equal delay passed for a right one

**Found by** a sweep of the seeds that draw wrong clocks: 71003221, 71003214 and 71004370.

**It showed** thus. A gateway that flushes every 5 s is 5 s fast. A sample that waits for the whole flush arrives at its own stamp. It was dated 5 s late, and it and its alert were `as_sent`.

**Cause.** A timing went only by a sample's own offset and arrival.

**Fix.** Where the farm had measured the error, the sample is marked.

| What had shown the error | The word |
|---|---|
| The sensor's periodic samples, and this one is not tied to any that are live | `unverified` |
| An earlier change of the switch | `estimated`, until periodic samples or an admin say otherwise. It used to last for one change |
| Another switch of its gateway, since this one's last change | `unverified` |

With no such evidence, as in the last two seeds, the input is a right clock's. `as_sent` said that the clock agreed with the farm's. It now says that it seemed to, and that so does one that is fast by its gateway's delay.

**The checks** asked for more than the input holds, in two ways. They went by when a change was sent, where a starved edge got it seconds later, just at its stamp (71003214).
They now go by its arrival in the log, if that lies between its sending and its acknowledgement. And they wanted an `estimated` change moved by the offset of the one before, though its clock may have been put right in between (71303064).

**Test.** `TestAFastClockBehindAnEqualDelayHasATrueWord` in `edge/ingest/field` plays both worlds.
