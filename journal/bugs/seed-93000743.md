# seed-93000743: Samples near a clock's step are misdated, or their two runs aren't declared

**Found by** an independent test of the engine and its checks.

**How it shows.** A clock steps back 12 s in an outage, and the backlog comes in no order. Three partial first records have about a second of two runs of one sensor, and don't declare that.

**Open.** The cause has not been traced. The attempt in [clock-drawn](clock-drawn.md) only moved the second.
