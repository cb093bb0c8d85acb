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

**Open.** Seed 9103 did not show it in two later runs, but seed 9104 does in both of two. After each of two blackouts, the switches of an OPC UA turbine whose clock is 1.4 s slow are unknown for the first 0.7 and 1.3 s of its samples.
By reading, a new connection vouches from its arrival, by the edge's clock, unless its samples are timely (`connection.Deliver`). Vouching by the server's clock was not tried: after a short break, that would come before the last connection's doubt, and void it.
`go run ./audit -seed 9104 -fail-on needless-partial` shows it.
