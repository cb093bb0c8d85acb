# anew-7: a Modbus register that keeps requests waiting holds up its block

**Found by** an independent test of the latest fixes.

**It showed** with 60 registers at 1 Hz. When the last stopped answering, its neighbour's alert came after 24 s. When it was refused after 2 s, as by a serial gateway, the alert took 16 s, and a third of the later polls were lost.

**Cause.** Each halving of the block cost a wait. A slow refusal was asked for again each second, on the polling connection.

**Fix.** A slow refusal counts as no answer. Such a block is split to single sensors at once, and the prober asks for them in one round, so there is one wait for each bad register. The largest parts that have answered are then polled.
The alerts now take 8 and 6 s, and no later poll is lost. A shorter timeout while searching was not used: a slow device would then look mute.

**Cost.** A register that was refused slowly may be read again up to 30 s after it has recovered, where it was 1 s.

**Test.** `TestALongBlockIsReadAgainSoonAfterOneRegisterBeginsToKeepItWaiting` in `edge/ingest/modbus`.
