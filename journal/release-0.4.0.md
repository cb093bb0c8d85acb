# Every change of release 0.4.0, and its figures

The changelog has what a user must do, or would notice. This is the whole list, as it stood at the release. Steps for users are in italics.

## Reading turbines

- Edges [read turbines by OPC UA and Modbus TCP](../docs/turbines.md) themselves, with failover. `catalog browse` drafts a sensor sheet from a server. *Stop Telegraf for the sensors that they take over.*
- A met mast or substation is a [station](../docs/catalogue.md#sensors-of-the-farm), whose sensors any rule of its farm can use.
- The sheets have the new columns `address`, `certificate`, `node`, `register`, `station` and `power curve`. *Rename any column of your own that has such a heading.*

## Trends

- Every sensor has [ten-minute trends](../docs/trends.md), with a page, a strip above each snapshot, downloads and an import of old SCADA files. *Allow up to 8 GB more on each edge, and 95 GB a year at HQ, for each 90,000 sensors.*
- A rule can look back 30 days, on those. `rules try --last 30d` tries a rule on every farm's.

## Rules

- New [steps](../docs/language.md#steps): `only within 10s after` a condition, `band 0.25 to 0.35 Hz`, and `compare with power curve`. A farm on 0.3.0 is not given them, and their coverage says so.
- An edit can be [tried on its rule's reviewed alerts](../docs/language.md#trying-an-edit-on-verdicts).

## Failures

- Snapshots wait far less when an edge or HQ machine fails. A farm keeps up to two [spare connections](../docs/link.md#failures) for that, each about 50 MB a day.
- An edge that returns, or is added, takes on its turbines one at a time, so a farm's load takes up to a few minutes to even out.
- After a farm's only edge has crashed, report-on-change values are unsure as `edge_crashed`, until they are reported.

## Losing headquarters

- HQ [backs itself up](../docs/storage.md#back-up-and-restore) to S3-compatible storage, and `init --from` [restores it at another site](../docs/runbook.md#lose-the-hq-site). *Set `backup` at HQ, and `hq_standby` on every edge.*
- After a restore or a disk image, farms send again the saved alerts and late samples that HQ has lost.
- An HQ machine that is catching up passes requests on to the others.

## Links

- Many lone alerts no longer count as a storm, and their pictures no longer wait behind a storm's while the link has time for both.
- A farm can use [up to four links](../docs/link.md#two-links) as one connection, and loses any without a reconnection. A link can be `metered`.
- Links in low orbit, which reorder packets and change satellites, are filled to over 90%, with no setting.

## The sample log

- Each sample is written once, which about halves the disks' wear. An answer to a field gateway can take 25 ms longer, or up to 80 ms in all if it doesn't wait for its answers.
- With no `hold_mb`, the log grows past 16 GB to what an hour takes. Health says when the disk is too small for that.

## Backlogs

- A farm catches up after all its gateways were cut off. [Backlogs](../docs/gateways.md#backlogs) get only spare capacity, on every protocol. On line protocol, one that gets no turn in 4 s has a 503.
- A farm that is far behind says so: in `fleet`, with `alerting` `unknown`, and in the metric `ingest_lag_seconds`. Its records say `not_arrived`, and not `source_silent`.

## Times

- On MQTT and line protocol, a clock that steps back or is over 10 minutes slow is [corrected](../docs/gateways.md#clocks), and no longer hides faults. *For a source that is always that late, such as a historian, run `windsnap fleet offset TURBINE --set 0` before you upgrade.* That now means that its times are believed.
- Records, alerts and exports say [how far their times can be trusted](../docs/snapshots.md#times), and which streams are checked only by timing. Earlier revisions say `not_recorded`. `streams.csv` and the alerts' CSV have new last columns.
- A rule's coverage says, as `predated`, when a slow clock may have hidden its first minutes, and as `ambiguous`, when a clock's step may have hidden an alert.
- A stream that is steadily over 2 s late adds a snapshot by hand, from `windsnap`, to each snapshot that has it.

## Values

- A report-on-change value can be [unsure](../docs/gateways.md#report-on-change). Rules go on with it, and alerts, coverage, records and exports say so.
- A dead OPC UA server behind Telegraf no longer gives flat lines, and a queue's overflow is a gap. *Take the heartbeat, queues and poll from [telegraf.conf](../docs/telegraf.conf), and restart Telegraf. With no heartbeat, a quiet server counts as silent, and its records are partial.*
- The quality `0` is good on line protocol and JSON. *Have an OPC Classic gateway send `bad`.*
- A will ends at the next report, however slow that one's clock is.

## Alerts

- Rules that are [far from their limits](../docs/stages.md#rules-at-rest) take far less processor time and memory.
- A lone edge that is cut off no longer makes every turbine `silent`. A time in which nobody [listened](../docs/promises.md#listening), a blackout too, is `unjudged` in the coverage of rules that test silence.
- A silence has `silent_since`, and an end that late input may take back has `end_unsure`.
- An episode no longer rings again as an edge returns, nor stays active beside the next.
- A value within its inputs' rounding of a limit is [at it](../docs/stages.md#at-a-limit): a float32 0.95 is no longer `below 0.95`. Some rules with a count or an `only while` get a new version for this.
- In the feed, other alerts overtake a storm's. Each alert's own events stay in order.

## Records

- A record waits for the late changes that its farm has yet to send. A step that differs from its seal is always `seal_mismatch`, and no longer `cause_missing` during a silence.
- Fewer records are partial with nothing lost: for a slow sensor's jitter, times in milliseconds at 750 Hz, or a small step of a Go gateway's clock. *Rebuild Go gateways for the last.*
- Damage that the farm has repaired is no longer given as the reason for a silence. One from before 0.3.0 is `reason_unknown`.

## Headquarters and backups

- After a restore, HQ refuses the backup's people and tokens until they are [confirmed](../docs/access.md#after-a-restore). *Add `windsnap users confirm` to your steps.* Active, unacknowledged alerts that it had lost are announced again.
- A backup holds mail passwords and webhook secrets, and others could read it. *Run `chmod 600` on `index.dump` in earlier ones.*
- `backup` refuses an address such as `s3://bucket`, which it took for a local folder. *Check that your backups are where you think.*
- `doctor` fails an HQ of two machines. *Add a third, or retire one.*
- To begin a farm's ledger again, *run `windsnap drop-ledger`* in place of deleting the folder. It keeps unsent alerts.

## Mail and webhooks

- Every webhook that hears of alerts now gets `alert_withdrawn` too. *A program must look at `event`.*
- A webhook can [page](../docs/webhooks.md#waking-somebody): only for unacknowledged alerts, with reminders, and in given hours. PagerDuty, Alertmanager, `alert_acked` and `webhooks test` are new.
- A receiver that fails shows in `webhooks list`, `fleet`, `doctor`, the Fleet page and metrics.
- Mail reaches relays that want a full name, greet slowly or keep hashed passwords. `Retry-After` is honoured, and a Teams card always fits.
- A farm that is cut off can tell [receivers of its own](../docs/webhooks.md#a-farm-that-is-cut-off).

## Files

- Parquet exports with NaN or gaps had wrong bounds, so DuckDB and others could skip rows that matched. *Export them again.*
- `replay` reads dates such as `2024070113`, a column of days' numbers, and a zone in the times' heading. *A heading with a short name, such as `CET`, now needs `--zone`.*
- Exports leave out reviews, notes and other farms' layouts. *Add `--full`, or `full=true`, if you need those.*
- `replay` knows a historian's [quality columns](../docs/replay.md#recordings), and refuses one that it can't read.
- `windsnap export grid` writes [one report of a grid event](../docs/exports.md#a-grid-event) across farms.

## Pages and commands

- A fault that begins over 5 s after a flood gets its own row, and rings. A farm that falls silent a second time shows as soon as the first.
- A snapshot's page has spectra, peers with their median, an earlier alert laid over it, and marks for other alerts. The list shows verdicts, and finds alerts that have none.
- People and tokens can be [limited to farms](../docs/access.md#access-by-farm), and a `responder` handles alerts but changes no rule. HQ has [company sign-in](../docs/access.md#company-sign-in) and an Admin page.
- A file can name its rules, and `rules export` and `rules apply` [keep them in git](../docs/commands.md#rules). The pages go back to any version, and change a limit on several rules.
- Coverage names turbines on which some of a rule's sensors are dead, Fleet names silent turbines, and Alerts counts rules on trial.
- The page and `rules change` ask before a change ends active alerts. A script is only told.
- More limits with no unit are asked about as Fahrenheit, and so is `only while` on a sensor that the rule's turbines lack. A script that adds such a rule needs `°C` or `--yes`.
- An OPC UA node id is one tag. If one was imported as two sensors, import the sheet again.
- Admins can fetch Go's profiles at `/debug/pprof/`, and `bench --profiles` keeps them.

## Figures

These are the runs behind [the manual's page](../docs/performance.md). [fleet.md](fleet.md) has the fleet's, and [earlier-figures.md](earlier-figures.md) earlier releases'.
In a raw summary, a class's five numbers are its pictures' p99 and max, its alerts' p99 and max at the farm, and their max at HQ, in seconds. `B` is bytes written for each copy of a sample, and `add` the seconds to add the rules.

### Against 0.3.0

20b30393 and dde7fac1 took turns on one 32-core AMD EPYC virtual machine, with seeds 740101 to 740103. Both used dde7fac1's bench, the first with `--engine`. A turn was four calls of [side-by-side/run](../experiments/side-by-side/run):

| From second | Lanes |
|---|---|
| 0 | `0-10:site/cost 11-20:rules 21-27:peak-failure`, with `rules/times` for 0.3.0 |
| 0 | `17-20,28-31:storm` |
| 130 | `28-31:single` |
| 275 | `0-10:alert-rate` |

So `storm` shared four cores with the start of `rules`, and `alert-rate` warmed up during the last 50 s of `site`. In 0.4.0's turns, the stock parts played `single` and `storm` on `site`'s cores.
The machine's cores together waited for the host's 17, 4 and 9 s in 0.3.0's turns, and 14, 64 and 80 s in 0.4.0's. `site` is unchecked on both engines, and `rules` on 0.3.0.

| Scenario | Figure | 0.3.0 | 0.4.0 | Old median over new |
|---|---|---|---|---:|
| `peak-failure` | Lone pictures, p99, s | 4.13, 4.07, 4.11 | 1.07, 1.36, 1.58 | 3.0 |
| | Alert at HQ, max, s | 3.09, 2.44, 2.98 | 1.65, 1.95, 1.57 | 1.8 |
| | Violations, all of lateness | 2,086, 2, 4 | 0, 0, 0 | |
| `alert-rate` | Pictures, p99, s | 18.4, 13.7, 15.9 | 0.49, 0.51, 0.49 | 32 |
| `storm` | Pictures, max, s | 1.48, 1.17, 1.31 | 0.92, 0.98, 0.90 | 1.4 |
| `single` | Pictures, p99, s | 0.51, 0.48, 0.46 | 0.45, 0.44, 0.44 | 1.1 |
| | Alert at the farm, p99, ms | 175, 207, 208 | 42, 29, 33 | 6.3 |
| | Edges' cores | 1.57, 1.47, 1.47 | 1.13, 1.10, 1.06 | 1.3 |
| `site` | Edges' cores | 6.85, 6.55, 6.63 | 3.74, 3.59, 3.57 | 1.8 |
| | MiB an edge | 1,043, 1,128, 1,114 | 755, 758, 765 | 1.5 |
| `rules` | Edges' cores | 8.79, 7.16, 7.41 | 2.11, 2.08, 2.05 | 3.6 |
| | MiB an edge | 2,546, 2,739, 2,302 | 845, 880, 813 | 3.0 |
| | Adding the rules, s | 208, 185, 193 | 46, 39, 41 | 4.7 |

Don't trust the gains in the pictures of `storm` and `single`. In other sittings 0.3.0 took 1.02 to 1.08 s and 0.43 to 0.45 s, and here its neighbours loaded the machine more than 0.4.0's did.
Memory did not fall in `peak-failure`, `alert-rate` or `single`, and rose by about 20 MiB an edge in `storm`.

0.3.0, in the seeds' order:

    alert-rate: violations 0. 556145/CPU-s peak 350 3.23 cores 9.9 B add 14.0 link 85% single[18.366 21.482 0.137 0.206 0.593]
    alert-rate: violations 0. 568101/CPU-s peak 337 3.16 cores 9.9 B add 11.9 link 86% single[13.711 20.115 0.156 0.210 0.567]
    alert-rate: violations 0. 557525/CPU-s peak 326 3.22 cores 9.9 B add 9.8 link 85% single[15.914 19.497 0.148 0.225 0.573]
    peak-failure: violations 2086. 487644/CPU-s peak 773 3.68 cores 9.2 B add 10.5 link 83% single[4.127 5.462 1.385 2.763 3.091] whole-farm[308.691 308.727 1.559 1.652 2.804]
    peak-failure: violations 2. 524299/CPU-s peak 807 3.42 cores 9.2 B add 9.6 link 82% single[4.074 4.715 0.755 2.103 2.436] whole-farm[299.042 299.073 0.811 0.851 1.773]
    peak-failure: violations 4. 524174/CPU-s peak 748 3.42 cores 9.2 B add 8.5 link 83% single[4.112 6.342 0.791 2.617 2.981] whole-farm[302.041 302.079 0.852 0.999 1.672]
    rules: UNCHECKED 204109/CPU-s peak 2546 8.79 cores 10.8 B add 208.1 link 18% single[10.477 27.718 13.499 52.673 52.978]
    rules: UNCHECKED 250467/CPU-s peak 2739 7.16 cores 9.1 B add 185.4 link 17% single[0.682 0.871 0.983 1.673 1.952]
    rules: UNCHECKED 242210/CPU-s peak 2302 7.41 cores 9.3 B add 192.6 link 18% single[0.478 0.519 3.301 4.186 4.508]
    single: violations 0. 1141375/CPU-s peak 312 1.57 cores 8.9 B add 11.1 link 21% single[0.507 0.543 0.175 0.208 0.508]
    single: violations 0. 1217668/CPU-s peak 318 1.47 cores 8.9 B add 10.0 link 18% single[0.476 0.522 0.207 0.208 0.539]
    single: violations 0. 1220727/CPU-s peak 306 1.47 cores 8.9 B add 9.9 link 17% single[0.456 0.478 0.208 0.212 0.513]
    storm: violations 0. 841909/CPU-s peak 309 2.13 cores 9.4 B add 8.9 link 30% storm[1.435 1.475 0.377 0.397 0.885]
    storm: violations 0. 930583/CPU-s peak 313 1.93 cores 9.4 B add 8.8 link 50% storm[1.145 1.172 0.349 0.373 0.740]
    storm: violations 0. 918384/CPU-s peak 312 1.95 cores 9.5 B add 7.8 link 32% storm[1.270 1.308 0.204 0.249 0.726]

0.4.0:

    alert-rate: violations 0. 694283/CPU-s peak 335 2.58 cores 4.9 B add 5.1 link 78% single[0.488 1.002 0.029 0.061 0.433]
    alert-rate: violations 0. 678299/CPU-s peak 348 2.65 cores 5.0 B add 4.9 link 79% single[0.506 0.717 0.028 0.062 0.482]
    alert-rate: violations 0. 656821/CPU-s peak 342 2.73 cores 4.9 B add 5.1 link 78% single[0.494 0.827 0.028 0.060 0.448]
    peak-failure: violations 0. 522589/CPU-s peak 681 3.43 cores 4.2 B add 5.6 link 84% single[1.066 1.304 0.914 1.328 1.654] whole-farm[299.608 299.639 0.389 0.404 1.009]
    peak-failure: violations 0. 496654/CPU-s peak 817 3.61 cores 4.3 B add 4.7 link 82% single[1.355 2.921 0.817 1.545 1.952] whole-farm[302.077 302.112 0.541 0.569 0.987]
    peak-failure: violations 0. 525059/CPU-s peak 830 3.42 cores 4.3 B add 4.6 link 82% single[1.581 1.733 0.942 1.133 1.568] whole-farm[305.615 305.658 0.348 0.361 0.782]
    rules: violations 0. 848824/CPU-s peak 845 2.11 cores 3.9 B add 46.3 link 21% single[0.444 0.478 0.048 0.054 0.375]
    rules: violations 0. 864644/CPU-s peak 880 2.08 cores 3.9 B add 38.8 link 17% single[0.469 0.497 0.045 0.208 0.513]
    rules: violations 0. 876091/CPU-s peak 813 2.05 cores 3.9 B add 41.0 link 17% single[0.429 0.465 0.032 0.082 0.389]
    single: violations 0. 1594453/CPU-s peak 323 1.13 cores 3.9 B add 5.0 link 20% single[0.446 0.454 0.042 0.156 0.493]
    single: violations 0. 1634699/CPU-s peak 321 1.10 cores 4.0 B add 4.0 link 17% single[0.439 0.476 0.029 0.048 0.372]
    single: violations 0. 1690445/CPU-s peak 306 1.06 cores 3.9 B add 3.9 link 18% single[0.442 0.453 0.033 0.044 0.394]
    storm: violations 0. 1207642/CPU-s peak 334 1.49 cores 4.2 B add 4.0 link 31% storm[0.893 0.923 0.304 0.334 0.707]
    storm: violations 0. 1191692/CPU-s peak 328 1.51 cores 4.3 B add 3.9 link 42% storm[0.955 0.977 0.244 0.270 0.847]
    storm: violations 0. 1176028/CPU-s peak 330 1.53 cores 4.3 B add 4.0 link 46% storm[0.875 0.903 0.203 0.230 0.652]

### Against the baseline and the stock parts

On a second such machine, seeds 740104 to 740106 ran at once, and not in turns. Its cores waited 60 s for the host's in 738 s.
Each seed had 7 cores for 0.4.0's `peak-failure`, then the baseline's `storm` (c988d85, with its own bench and checker), then 0.4.0's. The three shared 8 more for the baseline's `single` and then 0.4.0's, and 3 for the stock parts' `peak-failure`, whose files were written on 11.

| Scenario | Figure | Baseline | 0.4.0 |
|---|---|---|---|
| `storm` | Pictures, max, s | 4.05, 4.00, 4.03 | 0.92, 0.89, 0.90 |
| | Alert at the farm, max, s | 0.28, 0.26, 0.32 | 0.17, 0.18, 0.26 |
| | Link bits a sample | 14.4, 14.3, 14.3 | 6.8, 6.8, 6.8 |
| | M samples a CPU-second | 0.77, 0.77, 0.76 | 1.33, 1.32, 1.31 |
| | MiB an edge | 324, 337, 317 | 327, 332, 349 |
| `single` | Pictures, p99, s | 2.36 | 0.45, 0.45, 0.46 |
| | Alert at the farm, p99, s | 2.45 | 0.11, 0.11, 0.07 |
| | Link bits a sample | 21.3 | 10.8, 10.9, 11.0 |
| | M samples a CPU-second | 0.85 | 1.67, 1.65, 1.65 |

None of those had a violation. Two of the baseline's three runs of `single` were stopped at 365 s, near their stories' ends, and gave no figures: that limit was too tight.
The one that ended was probably short of cores, since the baseline has [taken 0.49 to 0.59 s](baseline.md) with room. It also ran beside `peak-failure`, while 0.4.0's mostly did not. So its times are no measure of a gain.

The stock parts' lone pictures in `peak-failure` had medians of 0.42, 0.40 and 0.40 s, p99s of 1.81, 1.59 and 1.97 s, and maxima of 2.30, 2.03 and 2.05 s.
Ours had violations here, all of promise 7, and none on the first machine. Those looked at were storm alerts that took 1.4 to 1.8 s from farm to HQ.
The three storms came in one second, on a full machine. That may be the cause, but was not tested.

    peak-failure: violations 2943. 488165/CPU-s peak 609 3.68 cores 4.3 B add 5.7 link 80% single[1.867 2.088 0.980 1.730 2.105] whole-farm[312.321 312.361 1.375 1.377 2.638]
    peak-failure: violations 1227. 483270/CPU-s peak 592 3.71 cores 4.3 B add 5.6 link 81% single[1.783 2.036 0.992 1.254 1.671] whole-farm[315.288 315.313 0.794 0.828 2.146]
    peak-failure: violations 823. 478022/CPU-s peak 669 3.75 cores 4.3 B add 5.5 link 80% single[1.156 1.676 1.136 1.402 1.876] whole-farm[309.026 309.067 0.937 0.953 2.150]
    single: violations 0. 1670136/CPU-s peak 316 1.07 cores 4.0 B add 5.0 link 19% single[0.449 0.479 0.107 0.131 0.429]
    single: violations 0. 1648810/CPU-s peak 335 1.09 cores 4.0 B add 6.2 link 18% single[0.454 0.503 0.110 0.201 0.460]
    single: violations 0. 1646845/CPU-s peak 335 1.09 cores 4.0 B add 6.2 link 18% single[0.458 0.616 0.065 0.094 0.418]
    storm: violations 0. 1331311/CPU-s peak 327 1.35 cores 4.3 B add 3.9 link 46% storm[0.893 0.923 0.150 0.174 0.488]
    storm: violations 0. 1318948/CPU-s peak 332 1.36 cores 4.3 B add 3.8 link 32% storm[0.862 0.890 0.171 0.181 0.524]
    storm: violations 0. 1311707/CPU-s peak 349 1.37 cores 4.3 B add 3.9 link 28% storm[0.880 0.903 0.254 0.261 0.654]

### On a busy machine

dde7fac1, seed 41201, on 8 or 9 cores each of a machine with a load average of 47 to 117. `wide` was starved on its 8.

    backlog: violations 146. (promise 4: 1) (promise 7: 145) 5.11 cores 2849 MB 307036/CPU-s peak 2849 5.11 cores 7.8 B add 3.9 link 19% single[197.940 204.567 157.442 202.810 203.135]
    blackout: UNCHECKED 4.50 cores 988 MB
    dips: UNCHECKED 4.51 cores 1354 MB 358716/CPU-s peak 1354 4.51 cores 8.9 B add 3.9 link 56% single[7.940 13.551 1.311 1.536 1.887] storm[18.815 19.084 2.985 10.862 11.218]
    flood: violations 63623. (promise 7: 63623)  828893/CPU-s peak 745 2.16 cores 4.6 B add 6.0 link 82% flapper[11.318 67.265 0.349 0.349 2.860] single[82.265 85.107 2.954 4.508 9.188] storm[99.438 99.544 23.771 23.863 7.466]
    ingest: violations 0.  4340244/CPU-s peak 843 2.07 cores 2.6 B add 1.7 link 2% single[0.415 0.415 0.011 0.011 0.316]
    low-orbit: violations 0.  1045963/CPU-s peak 443 1.72 cores 4.0 B add 3.8 link 64% single[0.277 0.566 0.065 0.122 0.304] whole-farm[22.857 22.878 0.215 0.226 0.391]
    slow-marker: UNCHECKED windsnap: terminated signal received
    three-edges: violations 5. (promise 7: 5)  585086/CPU-s peak 2216 2.77 cores 7.7 B add 3.9 link 34% single[3.392 8.299 1.223 1.748 2.067] storm[3.622 3.652 0.395 0.408 0.839]
    two-links: violations 0.  941278/CPU-s peak 469 1.91 cores 4.0 B add 6.0 link 61% single[0.455 0.465 0.547 0.672 0.797] whole-farm[13.367 13.396 0.628 0.641 0.947]
    wide: UNCHECKED 6.07 cores 198 MB

### On a contended host

dde7fac1, seed 740107, with the lanes `0-6:busy 7-12:whole-farm,slow-marker 13-31:wide,wide-faults` for 480 s. The cores waited 2,835 s for the host's. How much of the lateness that explains was not tested.
`slow-marker` was stopped at the limit. `wide` ended by itself, and its last line of progress, at 124 s of a story of 32, had nothing complete. No node had panicked, and the bench's error was not kept.

    busy: violations 1023. (promise 7: 1023) 637982/CPU-s peak 562 2.81 cores 4.1 B add 22.0 link 70% single[48.235 52.823 35.007 55.031 55.316] whole-farm[279.585 279.851 74.226 74.431 74.904]
    whole-farm: violations 5012. (promise 7: 5012) 639170/CPU-s peak 504 2.81 cores 3.3 B add 21.8 link 66% whole-farm[238.785 239.023 27.902 28.333 30.168]
    wide-faults: violations 0. 1119018/CPU-s peak 496 9.62 cores 4.0 B add 8.1 link 13% wide[94.997 94.997 0.027 0.027 0.349]
    wide: UNCHECKED 9.81 cores 236 MB

The same seed of `wide`, alone on 32 idle cores:

    wide: UNCHECKED 11.56 cores 316 MB 930921/CPU-s peak 321 11.56 cores 3.9 B add 5.2 link 79% wide[7.773 7.773 0.009 0.009 0.315]

### Before the final engine

Each figure is one run on a new seed, on an AMD EPYC virtual machine of 32 cores. Scenarios ran side by side, on 6 or more cores each. The promise checker found no violation but the late alerts that are listed. `alert-rate` and `storm` are of commit e2815cc5, and the rest of f8c219e7. **Bold** misses its goal.

| Scenario | Figure | Goal | Measured |
|---|---|---|---|
| `alert-rate` | Time to picture, p99, s | 0.55 | **0.77**, 0.49, 0.50 |
| | Time to picture, max, s | | 3.54, 0.59, 0.59 |
| | Alert at the farm, p99, ms | | 32, 32, 37 |
| `storm` | Time to picture, max, s | 0.6 | **0.91, 0.92, 0.89** |
| | Alert at the farm, p99, ms | | 99, 187, 137 |
| | Peak memory of an edge, MiB | | 335, 331, 344 |
| `ingest` | M samples a CPU-second | 12 | **5.7, 6.7, 5.7** |
| | Peak memory of an edge, MiB | 1,024 | 857, 853, 865 |
| `peak-failure` | Time to picture, p99, s | 1 | 0.88, **1.05, 1.83** |
| | Time to picture, max, s | 2 | 1.03, 1.37, **2.08** |
| | Alert at HQ, max, s | 1.3 | **6.2, 6.0, 6.2** |
| | Late alerts | 0 | **202, 2**, not checked |
| `three-edges` | Lone pictures, p99, s | 1.2 | **1.24, 1.31, 2.23** |
| | Edges' cores | | 2.2, 2.1, 2.5 |
| | Late alerts | 0 | 0, **1**, 0 |
| `rules` | Edges' cores | 1.2 | **2.2, 2.2, 3.2** |
| | Peak memory of an edge, MiB | 600 | **1,189, 1,214, 1,241** |
| | Adding the rules, s | 15 | **52, 59, 72** |

These ran once each, side by side. 1ebae049 had 6 to 11 cores for each, and 0ecab950 had 16. The host was contended for seed 41101: with 1ebae049, the cores waited 1,097 s in 652 s.

| Commit, seed | Scenario | Result |
|---|---|---|
| 1ebae049, 41101 | `low-orbit` | 115 late. Lone pictures' p99 0.22 s, and 60% of the line rate |
| | `two-links` | 1,123 late. Lone pictures' p99 0.44 s |
| | `slow-marker-no-hold` | No violation |
| | `dips` | Unchecked. Some records ended partial, and storm alerts took up to 24.7 s |
| | `backlog` | Stopped 309 s after its story, with 1 of 201 unfinished |
| 1ebae049, 41102 | `flood` | 76,393 late, all complete. Lone pictures' p99 3.28 s. At HQ, lone alerts took up to 3.9 s and the storm's 7.5 s |
| | `ingest` | No violation. 6.76 M samples a CPU-second, and 838 MiB |
| | `mid-upload` | No violation. Pictures' p99 0.46 s, and max 0.61 s |
| | `chaos` | Stopped unchecked 297 s after its story, with 138 of 12,923 partial |
| | `site-failure` | Stopped at its story's end. 6.54 cores, and 1,455 MiB |
| 0ecab950, 41101 | `dips` | Unchecked, all complete. Slowest picture 13.9 s |
| | `backlog` | 79 late, all complete. Slowest alert 107 s |
