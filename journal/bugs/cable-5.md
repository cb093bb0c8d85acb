# cable-5: a QoS 2 change that is read on waking outranks later ones

**Found by** an independent test of the clients and connectors.

**How it showed.** "Open", with no time, lay unread at a frozen edge. The gateway moved, and reported "shut". When the edge woke, the door counted as open.

**Cause.** Only messages with no name were dated at the start of the stall.

**Fix.** All take their time in one place. A named one still has a time to itself (`field/once.go`).

**Test.** `TestNamedChangesThatWereGivenUpAreFromBeforeWhatWasSentElsewhere`.
