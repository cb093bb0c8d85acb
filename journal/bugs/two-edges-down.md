# two-edges-down: with two edges down, no alert on a report-on-change sensor ended

**Found by** an independent test of the fixes for copies and for absent edges. Release 0.2.0 did not have it.

**It showed** on five edges with two dead, together or 75 s apart. Doors opened and shut on the three that were left, and their alerts stayed active.

**Cause.** An alert no longer ends while input that bears on its end is out of reach, and two things made too much seem so. With two edges away, every time was in doubt for such a sensor, also after they had gone down, and also if a census had made up for one. And all of a rule's warm-up counted, which for a test of codes is over two and a half minutes.

**Fix.** Doubt ends where the second of the edges went down, leaves out those that a census has covered, and is lifted where a log in reach was at work. What a test of codes remembers doesn't bear on an end, nor does input from before the alert's own look-back. The first half alone mended only the deaths in turn.

**Left.** If both holders of a switch are dead, its value is unknown until it is next reported. An alert whose end looks back into that time stays active until one returns, or both are retired.

**Test.** `TestAChangeThatCameAfterTwoEdgesWentDownIsKnown` in `internal/edge/source`, and `TestAnAlertOnASwitchEndsWhileTwoEdgesAreDown` in the simulation.
