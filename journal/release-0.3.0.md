# Every change of release 0.3.0

The changelog has what a user must do, or would notice. This is the whole list, as it stood at the release.

## Copies

- Edges check with each other which samples are really on two disks, after every change of the farm, and copy the rest. Replacing disks one at a time, adding an edge or a turbine, or growing a one-edge farm no longer leaves samples on one disk. `fleet` and `doctor` say while copying is under way: replace or retire nothing until that notice has gone. After the upgrade, a farm may copy for a while, at up to 4 MB/s an edge.
- `fleet retire` and `join --replace` refuse an edge that may have the only copy of some samples, also when two commands run at once, and also an edge that is down. `--lose-data` goes ahead. Scripts that retire or replace dead edges after losing two now need it, and so does `join --replace` on a farm that has no link, no quorum or an earlier release.
- HQ machines that were upgraded one at a time from 0.1.0, to 0.2.0 too, could not repair or replace each other's samples, and a backup could refuse its own folder. Repairs, copies and backups now [go by what the index says](../docs/storage.md#packs-after-an-upgrade) of each piece. Snapshots that could not be downloaded for this reason open again.
- An HQ machine no longer stops when its index's manifest can't be written, or at a download of a very large kind, and it starts on a full disk.
- After a restore, open records get the samples that farms still have. After a farm's ledger is begun again, saved alerts keep their ids and their records' reasons, and pending ones get an id even if their rule has changed.
- A change of a rule that was made while a farm's clocks were ahead takes effect once they are right. Alerts of the earlier version that are dated in the future then end, and provisional ones become `unjudged`.
- After the upgrade from 0.1.0, a rule with `for` or `within` declares that long unjudged, since its wait begins again.
- A change that a page, a command or a program has given up at a frozen machine is not begun when that wakes. With the Go client and the commands, each change costs one more round trip. *A program must keep its connection open until the answer comes:* closing its sending half counts as giving up.
- With no quorum, alerts reach HQ if any edge has a route. A recipient for whom the mail server is slow delays no other.
- An HQ machine with hand-written settings no longer starts empty when its archive has gone. An HQ that has lost a farm from its catalogue leaves that farm its samples.
- Each edge reads its whole log in the background, at 4 MB/s with an hour's rest, and a damaged or missing block is copied again from the other disk. Reads use the other copy meanwhile.
- A report-on-change value whose changes may have gone with both disks is unknown until it is next reported, and records say `copies_lost` or `disk_failed`. Rules that it gates are blind until then.
- A full outbox drops snapshots by hand first, then related streams, and alerts' causes last, by their real size.
- Records no longer say `hold_full` where nothing is missing, or where the source was silent.
- A damaged file of pending alerts no longer stops an edge from starting.
- After a farm has lost its ledger, as a farm of one edge does with its disk, records say `copies_lost` of what went, and open ones get what the farm still has.
- What a snapshot wants, and only an edge with a longer log still has, is copied again before that edge may go.
- `fleet retire` no longer refuses merely because the farm has something to upload.

## Rules, alerts and imports

- **Imports.** Turbines can be added, moved and removed while rules run. Each moment is judged by the catalogue of that moment, active and latched alerts go on across an import, and an alert ends when its feeder, turbine or sensor goes. A new sensor's or turbine's silence counts from its import.
- A farm that crashed at every start, after a turbine was added or with a rule that 0.1.0 had stored without its test, starts again with its data. A rule that can't run stops alone, and coverage says why.
- An import is refused, naming the rule, if a limit with no unit would change its unit, or a rule's words would lose a sensor that still exists. *Reword the rule first.* It is refused if a tag would move to another existing sensor. Its answer says which sensors each rule gains or loses. Rules' words also match sensors' former names.
- Changing `on change` gives a sensor a new id. *Restart batch gateways that send it.* With `PUT /catalog`, append a new kind.
- On MQTT and line protocol, a backlog from before an import is judged and saved, also if the import gave its sensor a new id, or took the sensor or its turbine out. Such a backlog may be kept under both ids.
- After an import has changed a rate, gaps are found by the rate of their time. Each piece says its rate, for about 6 bytes.
- Records have two new reasons in place of some `source_silent`: `farm_down` for a blackout or a frozen farm, and `not_in_catalogue` for a time before an import added a sensor or after one took it out. *Add them to programs that list the codes.*
- An import no longer drops another farm's share of a waiting snapshot (once that farm is upgraded), nor streams of a shared snapshot or of "Get more".
- `changes` no longer rings for an old change after a clear by hand, or when its rule is saved or edited.
- A clear by hand leaves graver alerts before it, and later alarm codes, also when late input moves the cleared alert.
- A clear of an alert that is later withdrawn no longer ends an unrelated episode. An alert that waits for a missing member still does after a restart or late input, so a new fault behind it rings.
- **`for` on a report-on-change sensor rings at the instant when it runs out,** and so no longer misses a fault that ends before the next restatement. Such alerts are dated up to a second earlier. Stored rules need no change.
- An alarm code that first shows after a long gap rings in an open episode. The editor asks about `stuck` on sensors that all report on change.
- A confirmed alert is no longer withdrawn because an earlier one's samples are lost. An alert stops naming input that has come, and one that late input shows to repeat an episode is withdrawn at once.
- Active alerts survive an edit of their rule's message and an import that are both made while the link is down.
- **A fourth standing, `unjudged`,** is for a provisional alert that can no longer be decided, as when its farm's ledger is begun again. *Programs that list the standings should add it.*
- A confirmed alert no longer turns provisional again. A cut-off edge's alert keeps the version that raised it.
- A slow sensor's alert that rings again saves the sample behind it (`lead_ns` may be over 6 s).
- `take highest` with `below`, and the like, are not blind for a minute after `only while` has closed. `replay` holds a report-on-change value until its next cell.
- Cost: tasks that an import ends stay idle for 24 hours. An alert within a rule's warm-up after an import may be up to 0.2 s later, and provisional for a second or two.
- A `silent` alert is provisional while any edge may have heard its source: for the first minute that one is away. It then names that time in `without`.
- With no quorum, a gateway's silence rings, and has its record in time. Cost: edges that stay parted for over 3 minutes raise provisional silences for each other's gateways, and withdraw them afterwards.
- A silence is no longer missed because a frozen edge read an old message on waking, or because the edges heard nobody. Cost: a failure of a farm's whole network rings every `silent` rule that it outlasts.
- A false alert that was raised while gateways refilled lost disks is withdrawn.
- A silence that begins as two edges fail in turn is judged again when the second returns, before it is confirmed.
- An alert is not cleared while the input that would end it is on edges that are away.
- A farm's highest, lowest or spread no longer rings when a turbine pauses, if an earlier step merged each turbine's sensors. It waits a minute for that turbine instead. A report-on-change sensor no longer blinds a group's `stuck`.
- `#30 min` after a unit is a comment, and `for 10s 20s` is refused. In `50° to 212°F` both are Fahrenheit. The editor asks about a temperature with no scale that may be Fahrenheit, a sector such as `between -30 and 30` on a scale of 0 to 360, and `feeder 2 turbine 5`.
- A rule with a farm after some turbines, such as `except turbine 3 farm 1`, is questioned: it names two places.
- A record gives `recomputed_value`, or `value_mismatch`, despite a gap that has no bearing on the value.
- **`rolling` counts the values in force.** A report-on-change sensor, or a group's member that is slower than the window, no longer drops out of a window in which it sent nothing. That gave false all-clears and false alerts. A value now weighs by how long it stood.
  **Upgrade:** each farm gets the new arithmetic within seconds of connecting on 0.3.0.
- **`replay` no longer guesses.** A column that starts late has the rows' rate, `degC` is `°C`, and `msec`, `mins`, `hr`, `Time/ms` and `TimeMs` are known. It refuses an unknown unit of time, a heading that leaves its unit in doubt, such as `time_ms_local`, a set of sensors in two units or with one much slower than the rest, a late column that is much sparser than the rows, and a short year that may come first. **Upgrade:** dates such as `15-01-24` need `--dates day-first`.
- **Exports show a report-on-change value after a gap,** in CSV and COMTRADE.
- **CSV exports and plots no longer round counters and status words** above 16,777,216, or other numbers of up to 15 digits. Some float32 values above 1,000 now have all their digits. *Export such snapshots again.* Exports are now version 3, which an earlier `windsnap` refuses to verify or replay. Stored exports verify as before.
- `alerts watch`, `export alerts` and `latest` say when a farm has no link. `snapshot status` counts withdrawn alerts, and names the first that stands.
- Commands no longer read `30 mins` as 30 ms, and take `minutes`, `hours`, `days` and the like.
- Over an export, `replay` gives a rule the meaning that it has on the farm. It no longer mixes up models, or drops `only` and `except`. *Words that are ambiguous in the fleet must be reworded.*
- `replay` honours an export's `quality` columns. It refuses a direction in radians, and a recording whose rate slows. *Convert the one, and split the other.*
- `drops over 500` and `rises less than 5` are refused, since they ran as `above 500` and `below 5`. *Write the side that you mean.* The editor asks about a bare state, such as `running`, that only another sensor than the turbine state has. It asks about the mean of a yaw error or the like with no range. *Give such sensors the range -180 to 180.*

## Report-on-change values

- A JSON will no longer outranks the next connection's report. If that is dated before the will, it is dated on arrival or, if it is over 2 s old, the value is unknown. A will whose close comes late, behind other packets, gives way to the same client's later connection. Cost: while an edge hangs, a first report with an old time waits up to 0.5 s.
- A batch gateway that restarts, and sends its last change again, no longer makes that change's record partial.
- An edge's restart or pause no longer loses a change that was acknowledged just before it.
- A report-on-change value is unknown until it is next reported if an import left it out for a while, if a change came under a name or tag that it no longer has, or if its farm's ledger was begun again. So it is once HQ has seen that a whole farm was put back from disk images.
- With two edges away or their disks lost, a record no longer restates an old value as good, and an alert on such a value is provisional.
- A change that an edge refuses, or that the Go client loses or refuses, makes the value unknown until it is next reported. Records of that time are partial.
- A Sparkplug node's values end with the edge that had its connection, and after a death that followed history. When an edge dies they are unknown for the second or so until the rebirth, so such records are now partial. Nodes must answer rebirth requests.
- After a blackout or a freeze, a quiet Sparkplug node's values are unknown for just that time, and what went by them is judged again. A change that a cut-off edge took ends with that edge.
- A gap in Sparkplug's `seq` is listed also after history, and for a delayed node.
- What a frozen edge reads on waking (a will, a birth, a resent change) no longer outranks what the gateway has since sent elsewhere. A will follows its gateway's last change even if that clock is a little fast.
- `silent` on a group rings for a dead turbine that also has report-on-change sensors.
- A Sparkplug node that seldom sends is asked for its rebirth as soon as its edge returns, without waiting for its next packet.
- A birth that a woken edge reads late no longer leaves a connected node unknown if its clock is fast, or if another follows it.
- A value that a JSON will stands for, such as `online`, is unknown once the edge with that will has gone. *Report it after each CONNACK.*
- An import that makes a gateway's periodic sensors slower than 0.5 Hz, or takes them out, no longer makes its report-on-change values unknown.

## Gateways' input

- When an import raises a count from 1, the name with no number still means the first sensor on MQTT and line protocol. The catalogue's JSON marks such a set as `was_one`.
- Sparkplug data that a bridge queued during a failover is kept, if the rebirth declares the same as the last birth.
- An open quote, `NaN` or `Inf` costs no other line or field. A JSON time or turbine counts wherever the record has it; an untimed record with something else that looks like a time among its values or tags is now refused. Tags such as `TS` and `Quality` work.
- Many samples with one time, a sparse backlog, or a wild time no longer stall an edge or use up its memory.
- The batch server ignores unknown message types, and recalls sensors that were added while a gateway was connected.

## Clocks

- When a fast clock is put right in a backlog that comes out of order or to several edges, the backlog moves, back to where the old clock's times are mixed with it.
- A fast clock that is put right loses its offset though its gateway splits each flush into several messages. So does one that is set back part of the way in a backlog.
- A delay no longer swaps two changes of a fast clock. One stray future time no longer shifts a delayed gateway, and a clock that is set again no longer gets its old offset back.
- A fast clock that is set back, all or part of the way, no longer gets true alerts withdrawn or misdates its first seconds, also at another edge. A backlog moves though its clock has since been put right.
- A fast clock's change keeps its offset in a backlog, or when the next change overtakes it.
- A JSON will whose connection's close was delayed no longer outranks what the same client id has reported since that connection's last packet. Nor does an untimed sample that was left with a frozen edge outrank its gateway's next.
- A record is no longer complete when one field sensor with irregular times has lost the window's first or last sample.
- A sensor that an import adds by raising its kind's count is `not_in_catalogue` before that, and not `source_silent`.
- A record lists each loss of a field sensor that steadily loses a third of its samples. It could be complete.
- A field sensor whose times vary by 30% of a step no longer makes records partial, and its losses of up to 2 s are no longer taken for samples that were held up.
- After a field gateway's clock steps back, its next change holds if its periodic samples show the step, and a fast clock's backlog loses its offset from the step on. An edge whose own clock is slow no longer gives sources an offset.
- Alerts and records on samples that may yet be dated again are no longer confirmed or complete first. Cost: after a field sensor's gap, a change of its offset or a fast clock's backlog, its alerts are provisional until it has been live for 10 to 15 s, and that turbine's snapshots wait up to as long.
- An admin's offset covers all that is sent after it, and works for a clock in 1970.

## Go client (rebuild gateways to get these)

- A clock that is put right in a pause loses its offset also if the source always lags.
- A clock that is set back while its source is silent no longer keeps its old offset. A repeat of a sensor's last sample no longer makes a gap.
- A small clock correction followed by an old-dated value no longer shifts the whole turbine. The client follows an import that changes whether a sensor reports on change.

## The link and revisions

- Slow links: a farm connects again after an outage at 32 kbit/s and up, and pieces are sized by their real bytes and the link's rate, so large or faster-than-declared sensors no longer block it. An outage now ends up to 1 s later, and under 70 kbit/s packets are shorter, which costs a few percent of the link.
- If only the leading edge can't reach HQ, another takes the lead and the link, in about 10 s. Every edge's `hq` setting and firewall rule must allow that.
- After "no route", the farm dials again at once. The search for an edge with a route no longer puts off a record's deadline. If an outage came before it, a first partial record can be up to 25 s early.
- Many long notes on a storm no longer break the link. Alerts with long notes reach HQ behind other alerts.
- Triggering streams are no longer held up by related streams on a busy link, or by a storm whose samples compress badly.
- A record that waits for a farm's quorum says `no_quorum` if an edge reaches HQ, where it said `farm_unreachable`. *Such a record may have a snapshot id and samples.*
- After HQ's clock has been ahead, records no longer wait for that time to come.
- A record no longer stays `seal_mismatch` when its farm has lost the rule's input after sending it.
- A revision keeps every sample of the one before, even where the farm has since lost it, unless the sample was re-dated. This needs the farm on 0.3.0.
- A late change of a report-on-change sensor no longer gives complete revisions that mix old and new values, and a loss that shows late makes a complete record partial.
- A snapshot by hand of a time over 23 hours old is checked against the farm's logs, so it has samples that came over a day late. Its first record takes a few seconds longer, and if the link is down until its deadline it is partial, with `not_checked`.
- On MQTT and line protocol, a missing span in which no sample was due no longer skips a sequence number. Saved revisions keep their numbers.
- After an outage, HQ has a farm's `alerting` as `unknown` until the alerts that waited have crossed, so the pages give no all-clear meanwhile.
- Plots show a report-on-change sensor as unknown for as long as it is bad, and extremes count the value in force. `at_alert` is `"NaN"` for any bad sample.
- An alert that cleared under a shelf is no longer announced after a lost quorum, or with a slow clock. A webhook gets `snapshot_saved` in its alert's order.
- A doubt of under a second about some of a kind's report-on-change sensors makes a record partial.
- A feed that restates its alerts no longer follows one with an older state, such as pending after it had its snapshot id.
- A snapshot waits 24 hours for a stalled rule's seals, where it gave up after 15 minutes.
- A farm hears of revisions that were saved while its link changed, and on slow disks HQ no longer shows a cleared alert as active again.

## Storms and overload

- Sealing a storm under a rule across turbines no longer delays other alerts at the farm. In such a storm, a lost marker is repeated within several seconds, not one.
- Such a storm is sealed in time after late samples, a failover or a new rule.
- A first record no longer waits past its deadline for headquarters to recalculate its steps. It lists them with the new reason `not_checked`, and a revision follows.
- A farm recovers by itself after a lack of processor time. While it has two disks, an edge reads a gateway's backlog only as fast as it keeps it, so a batch gateway's writes may block during a replay.
- An edge that takes over or returns catches up on heavy rules two at a time, and gives the memory back. One that takes over keeps its own alerts on time.
- With several gateways a turbine, a failed edge's load is shared evenly. Some standbys change once, with the upgrade.
- After a blackout, batch gateways are no longer asked for two minutes of samples that the farm has, which made alerts up to 20 s late. An edge that starts with no quorum asks up to 4 s later.
- A rule that reads the past no longer waits for a snapshot to be compressed. An edge may then use all its processors on the past.
- A large storm's alerts are not also shown as pending while the farm is merely busy recording them.
- Saving rules with `change over 1 hour` no longer delays other alerts.

## Restores and guards

- At HQ, `fleet retire` and `join --replace` refuse while another machine still lacks samples (`--lose-data` goes ahead), or if too few would be left running. `wipe` needs `--lose-data` for any archive. The API takes `lose_data=true`, and Go has `RetireLosingData`.
- `certificates revoke` ends every certificate of a name, also those that a restore has lost from the list.
- `backup` refuses a folder from before a disk image was put back, and leaves it whole. It reads each pack twice. On the first HQ machine it uses the others' copies too.
- After a restore, no sensor, rule or farm gets a lost one's id. An import that adds a sensor waits until every farm has connected, for up to seven days. A backup can be restored into a new fleet.
- Each connection puts right provisional alerts. HQ clears an alert that its farm no longer has, and hands admins' clock offsets back to a farm whose ledger was begun again.
- A snapshot id's middle part is no longer the same across a farm, so an edge's disk image repeats no id.
- An alert that retention has deleted stays deleted. HQ removes a test rule after 6 minutes.
- A farm that is upgraded before all of HQ sends its alerts, and keeps snapshots' samples until HQ is upgraded. Health says so.
- A machine from `init` or `join` founds its group once. **Upgrade:** a lone HQ or edge whose data is gone now waits; restore it, or follow "Begin a farm's ledger again". A machine that founded a second group stops. A restore that was cut short must be run again.
- After a restore, a set that grows must keep a lost member's tag in its place.
- A farm starts though its first edge was joined twice. An alert from before a farm's new ledger is ended, where it was withdrawn.

## Clocks, disks and access

- A machine whose clock is set back by over 5 s starts afresh. A farm whose clocks were ahead goes on alerting once they are right. A certificate that has not begun is renewed.
- A full HQ takes retention and revocations, and its index waits for room. A new retention applies within a minute. Asking for a deleted alert by its id gives its review.
- `doctor` no longer stops a service that starts at the same moment.
- A session that was signed out with no quorum stays ended. An audit entry is stored with its change.
- The upgrade from 0.1.0 no longer doubles a switch's last change.

## The API, webhooks and pages

- The count of sensors shows within about 8 s that some sensors of a kind have stopped, where it took 25 s. That costs an edge about 0.3 ms a second for every 1,000 sensors.
- A shelf no longer drops `snapshot_saved`. It goes for an alert that was announced before the shelf, and with the `alert_raised` of one that was saved under it.
- When late input takes back an alert's end or its withdrawal, feeds send `updated`, and webhooks `alert_raised` again. Different messages have different ids, and each complete revision is one. `alerts watch` tells what happened during its failover.
- Each recipient of mail gets a message of their own, so one that is refused delays no other. A mail that the server has taken is not sent again, also if it takes up to 10 minutes to say so.
- A message that its receiver refuses for what it says holds up only later ones about the same alerts.
- A new or replaced HQ machine is ready only once it has a vote, about half a second later than before.
- `doctor` finds a machine whose address has changed. A lone machine with a damaged log or index gives advice that works.
- Farms connect to an HQ machine by any of its addresses. One whose disk something else has filled comes back from one restart, for which it sets up to about 50 MB aside.
- `backup` passes over a machine that is behind. *If none can prove that it is up to date, it still saves, and now exits with status 1.*
- Retention gives space back on an HQ that is too full to take records. `doctor` waits 3 s for a service that is starting, and only warns of changes that a restore has undone.
- The editor no longer offers `2 kW` for `2k`.
- Long downloads and exports set their memory aside, and get 429 while 1 GiB is taken. They delay no feed, a slow reader is not cut off, and the client notices a machine that freezes meanwhile.
- **Upgrade:** every route refuses a parameter that it doesn't know, so take out any that your programs add. A machine that may be behind says 503 for every 404.
- A withdrawn alert no longer leads a flood's row, an export or a message. `alerts watch` tells of a withdrawal during its failover, and each plot has its own unit.
- `verify` fails on any added file in a data folder.
- The Alerts page loads a flood whole. A row that has only part of one says "at least" or "matching". Typed addresses are read as the API reads them, and a farm gives no all-clear for another farm.
- A snapshot by hand saves the window that its dialog showed; an answer has `at`. Get more adds sensors on all turbines of a snapshot that is about no one turbine, says which turbines get all kinds, and warns of farms that it leaves out.
- The same note twice is two notes. Programs should give `key` with an acknowledgement's or a clear's note; without one, the same words are still a repeat. The Go client chooses a key, so **calling `Acknowledge` again with the same note now adds a second note** unless you set `Key`. A review has `verdict_by` and `note_by`.
- Fleet and `windsnap fleet` say "not known" for a backlog that they can't know, and "no contact" where it may be the link or the quorum. **`windsnap fleet` prints `NO CONTACT` where it printed `DOWN`** for a link.
- Sensors remarks on a sensor that has sent nothing for 4 s (and three intervals), so a gateway that sends less often is remarked on between messages. A rule tried on the past reports alerts that were active already (`already_active`).
- Two tabs keep a draft each. Copy link has the view after Back. An undo takes a `name`, and its dialog has the field.
- A change that the Go client or a command gave up on no longer undoes a later one: offsets and edits at HQ take the header `Windsnap-Seen` (an outdated edit gets 412, and an offset 409). Each costs one more request. A clear, and a review with no `check`, are sent once, and no longer move on to another machine in mid-request.
- A sign-in link works once in a group, also if opened at several machines at once. No sign-in ends another session: an account may have 1,000, and one more gets 429.
