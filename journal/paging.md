# Waking somebody

A critical alert was announced once, and woke nobody. The options were weighed on paper.

| Option | Outcome |
|---|---|
| Search for active, unacknowledged alerts each second | A flood of 60,000 is read again and again, and a short fault is missed |
| A timer in the leader's memory | Lost at a failover |
| One pager incident for each alert | A flood is 6,000 calls, and meets the pager's rate limit |
| **Store the raised event under its due time, and group what is then unanswered** | Chosen |

An incident names one alert as its witness, so an unchanged one costs one read a look. The first draft skipped alerts that had ended by their due time. A two-second overspeed at night would then have woken nobody.

## Replacing an escalation

A webhook can't be edited, and what waited for one went with it ([view-10](bugs/view-10.md)). These were weighed on paper.

| Option | Outcome |
|---|---|
| Let a webhook be edited | Worth having, but to remove one and add another would still lose alerts |
| A new one pages for the active, unacknowledged alerts | Loses a short fault that waited for the old one's hours, or whose page the old address never took |
| It pages for all the unacknowledged ones of the last day | A site's first pager would wake somebody for yesterday |
| Search in the batch that changes the policy | Misses what other machines queue by the old policy meanwhile |
| **A removal leaves a list of what was owed. A new webhook begins with a mark, and the leader fills its waits from that list, from other webhooks' waits, and from the active and recent alerts** | Chosen. The mark survives a failover, and nothing is paged until it has gone, so its waits show what it has already |

A new webhook's first page comes 2 s later than it could. An active alert that the old one had paged for is paged again, which the new receiver needs.
A leader of 0.5.0 passes over the mark, so the taking over then waits for a leader that is upgraded.

## A farm that is cut off

| Option | Outcome |
|---|---|
| Send headquarters' webhooks to the farms | Their secrets would be on every edge, and a site's mail server is not headquarters' |
| The ledger's leader sends, and commits what it has sent | A farm with no quorum would tell nobody |
| **Receivers in the edge's settings. The first edge in reach sends, and the others copy its list** | Chosen. A blackout repeats a message |

The first draft always left a message to the first edge. One that had just restarted had not heard of an alert, so nobody sent its withdrawal.
