# ledger-2: a farm with no quorum kept dialling the machine that hung up on it

**Found by** an independent test of the core.

**How it showed.** The nearest of headquarters' machines was parted from its fellows. None of 15 alerts arrived in 90 s, after 28 connections to it.

**Cause.** Only a leader's dial gave the last machine a handicap.

**Fix.** A messenger's does too.

**Test.** `TestAMessengerPassesOverAMachineThatHangsUp` in `internal/edge/uplink`.

**What failed.** A story in the simulation passed without the fix, since its machines are all equally near.
