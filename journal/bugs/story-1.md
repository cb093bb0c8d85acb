# story-1: after a blackout, a Sparkplug value is unknown from too early

**Found by** a full run of the tests on a busy machine, in `TestSwitchOnSparkplug/a_blackout,_with_periodic_sensors`.

**It showed** once. All three edges lost power at 40.03 s. Three records listed one turbine's switch as unknown until 41 s, from as early as 25.561 s, with the reason `source_silent`.
Its node had been sending until the blackout, so the doubt should begin about 2 s before that at most. No wrong alert or value was reported.

**Cause.** Not proved. The story passed in 1,500 replayable orders on one thread, so there is no trace.
A lead: `Birth.Doubt` dates the end of a birth by the last entry of its taker that the carry has read, or else a second before the last carry.
After a blackout no edge remembers when the taker was last alive. A carry whose read lacks the taker's last entries would then date the doubt up to 20 s early.
`doubtOrphans` in `internal/edge/source` came with this release, so the fault may be new.

**State.** Open. The story can fail CI, rarely.

**Test.** None shows it at will.
