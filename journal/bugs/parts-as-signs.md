# parts-as-signs: an OPC UA backlog that comes in parts restates switches' old values

**Found by** an independent test of clients' records, as its tally-4 and tally-5. It came of the fix of [verge-1](verge-1.md): 0.6.0 made parts only of a million readings.

**How it showed.** A server that had been out of reach for 20 s emptied its queues item by item. `door is on for 10s` was confirmed, and withdrawn when the door's queue came. If the session ended before that, the alert stood, and records listed no gap.

**Cause.** A part's periodic samples counted as signs of life. A takeover at a part also vouched for every value, and a connection's end was dated by its last part.

**Fix.** Only a message that confirms the values gives signs of life, and a takeover vouches with the last part. A connection that ends is in doubt from its last whole message.
The changes of a kind with several sensors wait for the last part, or the session's end, since one's would show the rest to be unchanged. The server is not told of them until then.

**Two bugs of that fix,** which an independent test found. It held back all changes, and dropped them if the session ended. And with no signs of life, a switch was silent while the parts came. That time is now listed as [held back](held-silence.md).

**Cost.** A reader that stays behind vouches for no switch until it has caught up, as in 0.6.0, and its silences wait.

**What is left,** by reading. Half a million changes are written at once, so in a longer backlog a sensor can still be restated by the changes of another of its kind.

**Tests.** `TestAPartOfABacklogShowsNothingOfAnotherSensor` and `TestTheChangesOfABacklogWaitForItsLastPart`. Both of the finder's scripts pass.
