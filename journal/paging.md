# Waking somebody

A critical alert was announced once, and woke nobody. The options were weighed on paper.

| Option | Outcome |
|---|---|
| Search for active, unacknowledged alerts each second | A flood of 60,000 is read again and again, and a short fault is missed |
| A timer in the leader's memory | Lost at a failover |
| One pager incident for each alert | A flood is 6,000 calls, and meets the pager's rate limit |
| **Store the raised event under its due time, and group what is then unanswered** | Chosen |

An incident names one alert as its witness, so an unchanged one costs one read a look. The first draft skipped alerts that had ended by their due time. A two-second overspeed at night would then have woken nobody.

## A farm that is cut off

| Option | Outcome |
|---|---|
| Send headquarters' webhooks to the farms | Their secrets would be on every edge, and a site's mail server is not headquarters' |
| The ledger's leader sends, and commits what it has sent | A farm with no quorum would tell nobody |
| **Receivers in the edge's settings. The first edge in reach sends, and the others copy its list** | Chosen. A blackout repeats a message |

The first draft always left a message to the first edge. One that had just restarted had not heard of an alert, so nobody sent its withdrawal.
