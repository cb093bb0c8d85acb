# seed-71004249: a rule that a switch gates misses an alert, on a gateway with a wrong clock

**Found by** a sweep of the seeds that draw wrong clocks.

**It shows** thus. An MQTT gateway is steadily 12 s fast, and sends both a temperature and the switch of `only while`. The switch has passed the gate for a minute, no machine fails, and the overheat raises nothing.
The offline run raises it from the farm's own times. Seed 71004042 has the like, 3.6 s after a line protocol gateway's reboot, while its clock is still right.

**State.** Open, and not diagnosed. The farm may take the switch for unknown there, or the checker may restate it wrongly.

**Test.** The seed, an expected failure.
