# parts-as-signs: an OPC UA backlog that comes in parts restates switches' old values

**Found by** an independent test of clients' records, as its tally-4 and tally-5. It came of the fix of [verge-1](verge-1.md): 0.6.0 made parts only of a million readings.

**How it showed.** A server that had been out of reach for 20 s emptied its queues item by item. `door is on for 10s` was confirmed, and withdrawn when the door's queue came. If the session ended before that, the alert stood, and records listed no gap.

**Cause.** A part's periodic samples counted as signs of life. A takeover at a part also vouched for every value, and a connection's end was dated by its last part.

**Fix.** Only a message that confirms the values gives signs of life, and a takeover vouches with the last part. A connection that ends is in doubt from its last whole message.
The changes of a kind with several sensors wait for the last part, or the session's end, since one's would show the rest to be unchanged. The server is not told of them until then.

**Two bugs of that fix,** which an independent test found. It held back all changes, and dropped them if the session ended. And with no signs of life, a switch was silent while the parts came. That time is now listed as [held back](held-silence.md).

**Cost.** A reader that stays behind vouches for no switch until it has caught up, as in 0.6.0, and its silences wait.

**A false silence was left,** which looked like the doing of a backlog that never ends. The hold began with the first part, which takes two notifications to gather, and the silence fell due before that. It now begins with the first notification.

**What is left.** At most half a million changes wait. Beyond that, those go first that every sensor of their kind has passed. If the rest are still too many, as where a busy kind has a quiet sensor, all are written, and a sensor can be restated by another's changes until its own come.
To keep them all would need unbounded memory. A loss for each such sensor, taken back with the last part, would stay as a gap if the writer changed meanwhile. It was not built.

**Tests.** `TestAPartOfABacklogShowsNothingOfAnotherSensor`, `TestTheChangesOfABacklogWaitForItsLastPart`, `TestABacklogIsHeldBackFromItsFirstNotification` and `TestOfTooManyChangesThoseWaitWhoseKindIsNotThrough`. The finders' three scripts pass.
`TestKnownAChangeInAVeryLongBacklogRestatesNoOtherSensor` is an expected failure.
