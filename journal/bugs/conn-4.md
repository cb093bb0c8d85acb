# conn-4: a will is undone by its gateway's last message if that clock is 50 ms fast

**Found by** an independent test of the clients and connectors.

**How it showed.** A dead gateway read `online = 1` for good.

**Cause.** The will was dated 1 ns after the last packet's arrival, which was before that packet's own time.

**Fix.** An untimed change, which a will usually is, is dated after every timed change of that sensor on its connection.

**Tests.** `TestAWillFollowsTheLastChangeOfAFastClock`.
