# chisel-4: a node's own birth during its edge's freeze left its switches unknown

**Found by** an independent test of the latest fixes. Holds began again, so their alerts were 18 s late.

**Cause.** The fix of [starved-rebirth](starved-rebirth.md) was only for an NBIRTH that is read after the edge has heard that it was dropped.

**Fix.** Any birth that is read on waking voids the doubts about its device's last, from before the stall (`outlast` in `mqtt/moved.go`).

**A second cause.** Two of eight nodes still failed on real processes. The edge that woke had no entry of their turbines in reach, and then made no notice at all.

**A wrong guess.** We first thought that a carry had replaced that notice.

**Tests.** `TestABirthThatIsReadOnWakingVoidsTheDoubtsAboutTheLast` and `TestABirthCanBeUnboundThoughNoLogInReachHasIt`.
