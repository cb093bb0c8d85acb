# invented-silence: a silence is confirmed for an OPC UA sensor that was being read

**Found by** the audit, in both runs of the story `most`, seeds 9103 and 9110, on the engine of `dde7fac1`, on four cores that a second cluster shared.

**It showed** in seed 9103 after four of five edges had been cut off from 60 to 72 s, and three frozen from 78 to 87 s. `silent for 8s` alerted at 97.5 s for turbine 29, and was confirmed at 254 s with no `without`.
From 89.5 to 97.5 s its server published each 100 ms, and an edge acknowledged the notifications. The record has samples of that time. An alert at 81.3 s was rightly withdrawn. Others in that run were up to 162 s late.

In seed 9110 it was dated 66 s after the last fault of an edge, while the farm was still judging again. Its record is complete.

**Cause.** A sample counted as heard when it was written, after any hold or turn at the gate.

**Fix.** Each message is written with the time at which it was read. An edge whose messages have waited for over a second reports no further than those, so silences stay provisional. A takeover makes an entry for each message.

**Test.** `TestWhatIsWrittenAgainIsHeardWhenItCame` and `TestAnEdgeThatIsHeldUpSaysSinceWhenItHasLoggedNothing` in `edge/ingest/direct`.
