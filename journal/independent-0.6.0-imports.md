# A check of imports that keep a sensor's id

[That mechanism](keeping-ids.md) was tried on real processes, and what sources sent was held against what came back. The machine was heavily loaded, so lateness was not judged. Each story ran once.

| Story | Found |
|---|---|
| Four turbines on line protocol. A set of temps and one of switches fall from 3 to 2 and rise again, and move to other components. Limits, a hold, a mean, peers and a silence, with active alerts, a backlog and windows across both imports | [import-sliver](bugs/import-sliver.md) |
| The same, with an edge wiped for good, a clock 20 minutes slow, and a backlog that comes after the count has risen | [import-retired-backlog](bugs/import-retired-backlog.md). The alerts were as expected. The script failed before it counted samples |
| The same, with an edge wiped and restarted, and a clock 90 s fast | Nothing. Every sample of the set's members came back once |
| The same, on data folders in which 0.5.0 had given the set new ids | Nothing more |
| A backup, a smaller count and a new component, a restore, and the count raised again | Nothing. The restore kept the farm's count and the backup's component, and the active alert went on |
| A rule on trends across a new component, a smaller count and a larger one | Nothing. The alert of a sensor that stayed went on, and a new rule saw the returned sensor's rows |
| Modbus and OPC UA, as a sensor is removed and added five times, and each edge is killed 0.4 s after an import | Nothing, after [import-reconnect](bugs/import-reconnect.md) was mended. A first run on OPC UA had a gap, where the test's server had crashed on a removed item |
| The load of seed 510 on six protocols, with 19 faults and changes of model and component | Nothing but the checker's known remark on shelves. 76,000 acknowledged samples were looked for |

The exports that were taken in the first, third, fourth, fifth and sixth verified.

**Seen, and left.**

- One sensor was silent from before it was retired until after it came back. Two alerts named the time between as input that they lacked. The farm does lack it, but none was due.
- `GET /trends` gives no rows by a retired sensor's name. They are there again when it returns.
- A returned sensor's alert on trends was not raised again within that ten-minute period. The next period was not waited for.

**Not tried:** a batch gateway's smaller count and a move to another gateway's component, except in the seeds; Sparkplug with a smaller count; several farms; a farm of 0.5.0 beside this release.

## A new rule on trends

A script's set-up had failed when it added a rule 75 s into a period, and waited 45 s for the alert. Rules that were added 20, 75 and 115 s into a period all showed their alert at 121 s, and one added at 150 s showed it within 6 s.
Each was dated at its rule's start. A rule begins with the last period that has ended, and that one's rows get two minutes to arrive. To judge sooner would raise alerts on half a period's rows. The manual said "as it starts", and now says this.
