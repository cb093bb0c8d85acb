# input-1: many samples with one time stall an edge

**Found by** an independent test of the clients and connectors.

**How it showed.** One write of 102,400 lines with one time was never acknowledged, and other turbines' alerts came a minute late, also after a restart.

**Cause.** Each sample was compared with all others of its time, and each further message sorted them all again, under a lock that all turbines share.

**Fix.** Samples of one time are found by value (`series/bunch.go`). Those that come last are appended. A resend's overlap is found in linear time.

**Tests.** `TestSamplesWithOneTimeAreSortedInWithoutTheirPast`, `TestAWaveformWithOneTimeIsKeptOnce` and `TestOverlapIsTheLongest`.
