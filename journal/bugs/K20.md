# K20: with irregular times, a sample that is lost before its gateway can go unnoticed

**Found by** `TestALossAtTheEdgeOfIrregularTimes`, which measured it. In the simulation, 3 of 12 records were complete though one sensor had lost its first or last sample.

**Cause.** At a window's edge, headquarters lacks the sample on the far side. The farm has it, but told only of silences of a whole group.

**Fix.** A piece notes where only some sensors are silent across one of its ends (`edge/source/sparse.go`). The note begins half a step after the silent sensor's sample, which tells headquarters whose it is (`snapshot/assemble/sparse.go`).
A late sample beyond the window may close that silence and change no digest, so a noted span is stored again, and the new piece ends the note. It was at first sent again for that ([seed-32000518](seed-32000518.md)).

**Not chosen.** Sending one more sample at each end would widen every cut, and put each record off until that sample has come.

**No fix is possible for the rest, without numbers.** With a spacing of 100 ms that varies by 30 each way, two samples 150 ms apart are neighbours in one history, and have lost one between them in another. One record must be complete, and the other must not.
So a record lists such streams as `checked_by_timing`, and its page, command and exports say that a lost sample could hide.

Notes now [name their sensors](../naming-silences.md), so they also serve for one that is slower than declared, and for several across one edge.
A batch gateway that skips a number just at a window's edge, with irregular times, shows that only in a sample which no piece has. Such a stream is `checked_by_timing` too, where its times leave room for it: `TestIrregularNumberedTimesSayThatALossAtTheEndCouldHide`.

**Tests.** `TestOneSensorsLossAtTheEdgeOfAWindow` in the simulation, and `TestASilenceThatTheFarmNotesHoldsUntilItsSpanComesAgain`. `TestAStreamWithNoNumbersSaysThatALossCouldHide` plays both histories.
