# engineer-3: the worst value had no caveat when the peak was not seen

An independent test of a reliability engineer's work with 0.6.0 found it, and one of the pages found it as look-21. A gateway dropped the 30 s of a peak, and the signed export gave the highest value seen as the worst.

**Cause.** `unread` had only what the farm itself had lost. A source's gap didn't count, and bad samples make no hole.

**Fix.** It also has each time in which no tested value held. The short form of the worst value says that there was a gap.

**Test.** `TestAPeakThatItsSourceDidNotGiveIsUnreadUntilItComes`. The simulation's check of courses allowed no `unread` without a fault of the farm. It now allows those in which the oracle has no value either, excuses nothing by them, and demands them.

[course-words](course-words.md) has the gaps under a gate, and those of one member of a group.
