# seed-71310176: an hour's step back inside a backlog takes 10 s to date

**Found by** a sweep of the simulation.

**How it shows.** A field gateway reboots in a blackout, with its clock an hour behind, and sends its backlog newest first. `compare with farm` needs that turbine as its third peer.
Another turbine's alert comes 11 s after the power's return, where the check allows 5.5 s.

**Cause.** A look read 20 s before the first sample in doubt, and the blackout lasted 150 s. So it saw no step back, only a source that is an hour late from its first sample. That is a slow clock once it has been live for 10 s.

**Fix.** A look that begins just after the farm has heard nobody reads from 20 s before that, up to 12 minutes back. It then sees the step.

**Not built.** A first answer after 2 s, as a step back gets. After any long blackout every backlog is that late, and one that kept its lag for 2 s would be moved to the present, and raise false alerts.

**Test.** The seed, which was late without the fix, is among those that CI plays.
