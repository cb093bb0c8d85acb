# Waking somebody

A critical alert was announced once, and woke nobody. The options were weighed on paper.

| Option | Outcome |
|---|---|
| Search for active, unacknowledged alerts each second | A flood of 60,000 is read again and again, and a short fault is missed |
| A timer in the leader's memory | Lost at a failover |
| One pager incident for each alert | A flood is 6,000 calls, and meets the pager's rate limit |
| **Store the raised event under its due time, and group what is then unanswered** | Chosen |

An incident names one alert as its witness, so an unchanged one costs one read a look. The first draft skipped alerts that had ended by their due time. A two-second overspeed at night would then have woken nobody.

Not built: a farm that is cut off telling receivers of its own.
