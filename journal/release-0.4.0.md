# Every change of release 0.4.0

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
- A lone edge that is cut off no longer makes every turbine `silent`. A time in which nobody [listened](../docs/architecture.md#listening), a blackout too, is `unjudged` in the coverage of rules that test silence.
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
