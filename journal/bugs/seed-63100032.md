# seed-63100032: an alert is late if a clock steps back as an edge restarts

**Found by** a sweep of 40 seeds with changes of settings. It fails in 3 orders of 6, by 0.2 to 0.5 s. Every answer is right.

**How it shows.** A gateway on MQTT sends once a second. Its clock steps back by 10 s, and 1.1 s later its edge restarts for new settings.
An anomaly in its next message is shown at once, provisional and 10 s too early. At its right time it is shown 2.5 s after the sample.

**Cause,** as far as the logs show it. The step is believed only after two live messages 2 s apart, and that wait seems to begin again on the gateway's next edge. This was not traced.

Seed 92000517 is alike, with an edge that is cut off from another 2.3 s after the step. There the wait does not begin again: the lane's next primary gives its watch the earlier messages too.
But the cut delays the deciding message until 28.5 s. The watch has the step at 29.0 s, and the alert moves only at 30.6 s, which is 0.1 s late. That last wait was not traced.

**Mended in part.** In order 2 the watch called for a look at 28.14 s, and that began at the next half second. It now begins at once.

**The rest,** from printing each check of the watch. The wait did not begin again. The two flushes were 2 s apart, and the first had come on a new connection, a moment later than the second. So their lag had held for just under 2 s, and the step waited for one more flush.
Flushes of 0.5, 1 and 2 s all land on that bound, so it is now 1.95 s. The alert then came by 27.5 s in each of four orders, where it had taken until 28.5 s in three of six. A first message that is over 50 ms later still costs a flush.

**Test.** `TestAStepBackShowsByItsThirdFlushThoughTheFirstIsALittleLate`.

**Left.** Seed 92000517 is still 47 ms late, and is the expected failure. Its last wait was not traced.
