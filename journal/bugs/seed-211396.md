# seed-211396: a call whose reply was dropped made an alert seconds late

**It showed** as an alert across turbines that was 4.9 s late. It passed with the sharing of unread backlogs turned off, which was a false lead: that only changed the goroutines' order.

**Cause.** Calls to another edge waited out their 10 s. Replies travel on the answering edge's own connection, and nothing told the caller if that was dropped with its queue. The seed shows the timeouts; the drop is inferred, and a unit test repeats it.

**Fix.** When a peer opens a new connection for calls, those that wait on it fail at once.

**Test.** `TestACallFailsSoonIfThePeerDropsItsReply`.
