# final-2: a held-up ping lets an old will outrank the next report

**Found by** an independent test of the fix of [change-8](change-8.md), on real processes.

**It showed** when the network held a gateway's packets for 6 s. It reconnected at another edge and reported. Its old ping and close then arrived, and the will held.

**Cause.** Only reports after the old connection's last packet count, and the ping arrives after the report.

**State.** Open, and no fix was tried. To count from the connection's start would take a second live connection for a later one, which is what [final-1](final-1.md) and [relive-5](relive-5.md) were.

**Test.** `TestKnownAWillWhosePingIsHeldUpComesBeforeTheNextReport`, an expected failure.
