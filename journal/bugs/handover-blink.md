# handover-blink: a switch is unknown for a moment, with nothing lost

**Found by** the audit, in one run of seed 9103 on the engine of `dde7fac1`, on four cores that a second cluster shared.

**It showed** in 19 last revisions. Two seconds after four of five edges were cut off, two OPC UA turbines' switches are listed as not known, for 32 and 83 ms. Some edge had taken every notification of that time.

Of the simulation's 300 seeds from 925,010,000 on, about a quarter listed such a moment, nearly all on Modbus.

**Causes.**

- A takeover wrote a loss unless another edge had read half a second past it, which was still in the future.
- A connection that got a sensor back vouched for it, without saying that nothing was missed. When the edge that had read it until then died later, the farm doubted that one's last second.
- An edge that had been frozen wrote its loss before it had heard from the others again.

**Fix.** A loss is held only against its own message's time. Getting a sensor back is a takeover. A message in which a loss begins or ends waits up to 0.4 s for the other edges' word, or 2 s if the edge lost them when it lost the turbine.
Detecting a frozen process by its timers failed: an edge that is cut off from both the turbine and the others needs the same.

**Cost.** Those waits, for that turbine's messages.

**Test.** Seeds 925010035, 925010007, 925010001 and 925010027 in `TestEdgesReadTurbinesThroughFaults`.

## On a wrong clock

The audit's seed 9104 went on showing it. After each of two blackouts, the switches of an OPC UA turbine whose clock was 1.4 s slow were unknown for the first 0.7 and 1.3 s of its samples.

**Cause.** A connection's start and end were dated by the edge's clock, and its samples by the server's. So the whole hole lay 1.4 s late, and after a short break it missed the true one.

**Fix.** Those notices keep the edges' times, which put connections in order. A connection's word also has the lag of the server's publishing times, and a read moves the hole by that (`lastvalue/lag.go`). The writer vouches again when the lag has moved by 0.2 s.

**Not chosen.** Vouching by the server's clock. After a short break, that comes before the last connection's doubt, and voids it.

**Test.** `TestAValueIsUnknownJustWhereAServerWithAWrongClockWasNotRead`, with slow, fast and drifting clocks.

**Limits.** A clock that is over 2 s slow has `unverified` times, and its holes stay at the edges' times. On a fast clock, a change that was not yet on two disks when its connection ended is unknown from its arrival.

## Three more needless losses

- In the audit's seed 9103, an edge hung up once others had taken its place, and was then frozen. On waking it had no fresh status, so it wrote a loss for a time that another had read. An older status now counts too, if it reaches a second past that time (`TestAnEdgeThatIsCutOffJustAfterItsConnectionEndedLosesNothingThatAnotherRead`).
- That seed showed it again where the successor was frozen too, and read its queue only later. A reader that hangs up now ends its values with a doubt, which a takeover voids, and not with a loss (`TestAnEdgeThatHangsUpLosesNothingThatItsFrozenSuccessorReadsLater`).
- In seed 925400235, a writer was paused for half a second, and took itself for alone. It waited for the others' word only after a pause of over a second, and now does after 0.4 s.
