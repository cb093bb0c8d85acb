# clock-3: one stray future time shifts a delayed gateway's sensor for good

**Found by** an independent test of the clients and connectors.

**How it showed.** A gateway with a steady delay of 3 s sent one sample dated 20 s ahead. All its later samples got an offset of -20 s.

**Cause.** An offset ended only on samples that came within 2 s of their time, which this gateway never sends.

**Fix.** Three messages over 2 s that keep pace with the farm's clock, and began behind the times that proved the offset, give the sensor the offset that they prove themselves. A backlog doesn't keep pace.

**Two worlds.** A late lone change after a stray time is the same input as one of a clock that is as fast. It keeps the offset, and is `unverified`.

**Tests.** `TestOneStrayTimeLeavesADelayedGatewayAsItIs` and `TestATimeThatTheInputCannotSettleIsMarked`.
