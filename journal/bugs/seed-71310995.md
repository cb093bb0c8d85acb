# seed-71310995: a partial record restates a switch's old value

**Found by** a sweep of the simulation.

**How it shows.** An edge is frozen for 2.3 s. Meanwhile the catalogue is edited, and a switch on MQTT changes. Two partial records restate its old value a second after that change was acknowledged. That farm's clocks are right.

**Open.** The cause has not been traced.
