# Leads about records, lists and feeds

Each had been seen once on release 0.5.0, with no script that repeated it.

| Lead | Tried | Result |
|---|---|---|
| `verify` failed the untouched export of a partial revision, over a step that is `marker_not_arrived` | Read what a record says of a seal that differs | **Mended.** A seal that late input has outdated is listed so, and an open one as `edges_away`. `verify` knew only two other reasons. `TestARevisionWhoseSealsAreToBeMadeAgainVerifies` failed for both. A seal of half a window is still compared |
| A starved edge's list lacked alerts, and named no problem | Read the list's code. Starved edges of three on real processes, for 20 to 30 s each, at 2 to 12% of the time | **One cause mended.** The problem was taken after the alerts were read, and the edge can catch up in between (`TestAListThatWasReadWhileItsMachineWasBehindSaysSo`). With that, none of 381 lists in two runs was stale without saying so |
| A starved edge's feed showed confirmed alerts as provisional again | The same two runs, one with the lead's own faults and protocols. Read the paths below | **Did not show,** in 34,000 checks of a feed's steps |
| Alerts took 28 s to headquarters, from a leader with no route whose fellows had slow disks | The simulation, with every disk slow | **Mended.** See below |
| A rule on trends raised its first alert 114 s after it was added | Read `trending/rules.go` | As designed. It was added 8 s after a period's end, and a period is judged 2 minutes after its end. The manual now says so |
| An acknowledgement changes the next export's manifest, and puts a name in it | Read `export/private.go` | As designed. The manifest has the alert's status, and the manual promises only the same data files. It now says that the name is there |

## The route

A slow fellow got the lead only once every fellow had had a turn, in case another was quick. Each turn takes about 6 s. The leader already knows which are quick, so if none is, the first with a route will now do.

| Edges | A sync takes | From the alert to headquarters, before | After |
|---|---|---|---|
| 3 or 5 | No time | 9.7 s | Not measured |
| 3 | 0.5 s | 23.6 s | 11.0 s |
| 3 | 1.5 s | 26.2 s | 14.2 s |
| 5 | 0.5 s | 36.6 s | 11.0 s |
| 5 | 1.5 s | 39.7 s | 14.2 s |

A slow fellow still waits for a whole round if some quick one has no route.

## Still possible

- **The list.** An edge proves that it has caught up only after a break in being led, or a freeze of over 0.5 s. One that is starved in shorter slices, and goes on hearing its leader, could fall behind in applying the ledger and not say so. No run showed it. A proof every second would end that.
- **The feed.** The ledger takes no provisional finding over a decided one, a lone event overtakes none of its own alert's, and a notice never hides a committed alert. No other path was found.
- In the run with all three edges starved at once, the checker took the farm for out of reach five times while headquarters had its link as up. It counts starvation as an outage. That was not traced further.
