# Upgrades over the link

**Problem.** An upgrade needed a shell on each of 140 unattended machines, and an edge could not go back. A bad build on one farm meant a journey.

## Who undoes a program that doesn't start

The service can write only its data folder, has no privileges, and must stay so.

| Option | Why not |
|---|---|
| Replace `/usr/bin/windsnap`, or run `dpkg` | It needs a root helper that takes orders from the network's side. Nothing known to work is left to go back |
| The installed program counts the start, and `exec`s the new one | It undoes crashes, but not a hang. An alarm survives `exec`, but Go's runtime ignores the signal |
| systemd's watchdog and `OnFailure=` | It can't be tested without systemd, and edges also run without it |
| **The installed program stays as the new one's parent** | Chosen. It sees exits and hangs, and has the child's last words as the reason. It costs one idle process |

The price is that the launcher is as old as the last visit. So its contract is small: one JSON file, one variable and one exit status. It reads only `data` of the settings, since a later release may have keys that it would refuse.
An edge that has never been upgraded does its work in the launcher itself, as before.

## How a package crosses once

| Option | Why not |
|---|---|
| The leader fetches it whole, and then hands it round | A failover in the middle begins again, and so does the leader's own restart |
| Put it through the ledger | 20 MB in the log that alerts are committed to, and in each snapshot of it |
| The leader pushes each part to all | One full or slow disk holds up the rest |
| **Each edge pulls each part,** from a fellow or else through the leader, which asks HQ once | Chosen. Whichever edge leads next finds the parts on the disks. Four parts of 256 KiB are on their way, so that is the most that an outage wastes |

A part is a file, renamed into place. One growing file would have needed a checksum for each part, to find a torn end.

## Who decides

The first sketch had the leader conduct the restarts. Changes of settings restart edges too, so both take one turn from the ledger instead, and each edge takes its own next step. The leader only passes on the order and the edges' reports.
An edge asks its fellows again once it has the turn, because the one before may have gone back within the last second.

HQ is not trusted. It can delay an upgrade, send a farm back to the program that it has kept, or make it final. It can't have a farm run what the owner has not signed, nor an older release.
Its orders stand, so that a replaced edge catches up. That made a restore dangerous: the backup's order could bring back a release that had since been undone. Orders from before a restore are therefore void.

## The health check

"Ready" is not enough, since a build can join its farm and judge nothing. An edge must also have taken work back, have judged past its own start, leave no more turbines unwatched than before, and be answered by HQ itself.
The first version wanted all its work back. That goes at a share every 1 to 5 s, so an edge with 90 lanes could have failed for being large.
If only HQ's answer is missing, the edge can't tell an outage from a broken link in the build. It goes back either way, and tries up to three times.

## Formats

No release follows 0.6.0 yet, so there is no format to hold back. What exists is the number that a later release must go by (`program.Store.Formats`), the command that raises it, and the refusal of a package that is over one ahead of it.

## Figures

`packaging/upgrade_test.go`, with farms of 3, 3 and 1 edges on links of 4 Mbps, 600 ms and 0.5% loss, on a busy shared computer. The package has 20.5 MB. Each row is one run.

| Run | Bytes down, in packages | Alerts, all complete | Slowest picture: farm 1 | Farm 2, with power cuts | Farm 3, with a 15 s outage |
|---|---|---|---|---|---|
| 3 turbines a farm, alerts in bursts | 1.08 to 1.09 | 126 | 0.40 s | 0.34 s | 13.1 s |
| The same, confined | 1.08 to 1.10 | 144 | 0.62 s | 0.61 s | 14.2 s |
| 12 turbines, an alert a second, confined | 1.20 to 1.25 | 1,494 | 0.47 s | 1.42 s | 18.6 s |

The bytes are all that HQ sent, with headers and ten minutes of acknowledgements in the last run. In that one each of farm 1's edges was first killed in turn, and 0.47 s covers those failovers too. Its median was 0.34 s.
With windows ending all the time, each restart waits a minute for a gap that never comes, so a farm of three took four minutes, against about one. Full load has not been tried.

systemd itself was not run. "Confined" edges had the unit's main limits, set by hand: another user, no new privileges, a read-only root but for the data folder, no writable code, and a seccomp filter of `@system-service`.
An idle launcher holds 7.5 MB of its own.

A first `upgrade back` took every farm that had kept a program. After an upgrade that had stopped half way, that would have undone the one before on the other farms.
