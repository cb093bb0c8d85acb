# seed-71310176: an hour's step back inside a backlog takes 10 s to date

**Found by** a sweep of the simulation. Open.

**How it shows.** A field gateway reboots in a blackout, with its clock an hour behind, and sends its backlog newest first. `compare with farm` needs that turbine as its third peer.
Another turbine's alert comes 11 s after the power's return, where the check allows 5.5 s.

**Likely cause,** from the times alone. The step gets no first answer after 2 s, and its samples move only when it has been live for 10 s. Unlike in [clock-11](clock-11.md), nothing shows that this wait is needed.

**Test.** The seed is expected to fail.
