# wire-12: After a lost birth, Sparkplug data is read by the old aliases

**Found by** an independent test of the clients and connectors.

- **Steps:** A node behind a broker restarts with its aliases in another order. Its birth (QoS 0) is lost, and no death comes first. It is reborn 1 s later.
- **Expected:** that second's data waits for the birth, as on a new connection.
- **Got:** power is stored as oil temp, with a confirmed alert of 1,000 °C that stays after the rebirth.
- **How often:** 3 of 3.
- **Cause:** `edgeNode.lose` leaves `byAlias` in use, though the lost message may have been a birth. A rebirth with another digest takes nothing back.

**Open.** No fix has been tried.
