# The journal

One file for each design decision: the problem, what was tried, the figures, and what failed. An entry describes the code of its day.
[docs/](../README.md#documentation) describes today's.

## The farm's engine

| Entry | Question |
|---|---|
| [sample-log](sample-log.md), [writing-once](writing-once.md) | How can an acknowledgement mean two disks, at this rate? |
| [source-cost](source-cost.md), [lulls](lulls.md) | What do source stages cost, and what has been taken off that? |
| [garbage](garbage.md) | What do snapshots cost an edge, and what holds its memory? |
| [late-input](late-input.md) | How do alerts end up right when input comes late? |
| [dating](dating.md) | How are samples dated when a field gateway's clock is wrong? |
| [declared-order](declared-order.md) | How is a step back dated at once, if a site declares its gateway's order? |
| [sensors-of-the-farm](sensors-of-the-farm.md) | How does a turbine's rule go by a met mast or a substation? |
| [reading-turbines](reading-turbines.md) | How do edges read OPC UA and Modbus, and fail over with no loss? |
| [late-readers](late-readers.md) | How do edges that read turbines catch up, and what holds the memory of a farm that is short of a machine? |
| [two-hundred-farms](two-hundred-farms.md) | What gives way first at 200 farms and 22 M alerts? |
| [losing-the-site](losing-the-site.md) | How does a fleet go on when every machine of headquarters is gone? |
| [listening](listening.md) | How does a farm know when it could have heard a gateway, and whether it is well? |
| [without-a-quorum](without-a-quorum.md) | How does a farm with no quorum clear alerts, judge backlogs and count silence? |
| [markers](markers.md) | How do markers decide what is in a snapshot? |
| [slow-faults](slow-faults.md) | Who follows a fault beyond its window, and how does that reach headquarters? |
| [timings](timings.md) | Who says how far a time can be trusted, and how is that checked against the truth? |
| [true-reasons](true-reasons.md) | Why did records give stale or false reasons, and how is each revision checked? |
| [naming-silences](naming-silences.md) | How does headquarters know which sensor was silent? |
| [reading-field-protocols](reading-field-protocols.md) | How are MQTT and line protocol samples read from the log? |
| [ledger](ledger.md) | How does Raft survive a disk that forgets? |
| [floods-in-the-ledger](floods-in-the-ledger.md) | How long does a storm of 60,000 alerts hold up the ledger? |
| [duties](duties.md) | Why were 5,000 rules slow to add and to place? |
| [evaluator](evaluator.md) | What do thousands of rules share, and when does a detector run? |
| [taking-work-back](taking-work-back.md) | How does an edge return without making pictures late? |
| [slow-machines](slow-machines.md) | How does a slow machine cost no more than a dead one? |
| [upgrading-a-ledger](upgrading-a-ledger.md) | How does a ledger of 0.1.0 become one of 0.2.0? |
| [freezing-a-level](freezing-a-level.md) | How does the ledger's logic change, while old entries replay? |
| [unsure-values](unsure-values.md) | What should be shown of a last value that may be out of date? |

## The first engine

Release 0.1.0 kept samples in memory, and never judged a span twice. These say why, and what that cost.

| Entry | Question |
|---|---|
| [snapshot-algorithm](snapshot-algorithm.md) | How can a cut reach streams that are not upstream of the alert? |
| [horizon](horizon.md) | What keeps the data of a detector that is far behind? |
| [failover](failover.md) | How did alerts resume within 2 s? |
| [hot-path](hot-path.md), [the-way-in](the-way-in.md) | Where did an edge's processor time go? |
| [calm-cost](calm-cost.md) | What does an edge cost all the time, and what keeps that above its goals? |
| [field-protocols](field-protocols.md), [last-values](last-values.md) | How were samples without numbers put in order, and last values kept? |
| [resend](resend.md) | How were lost spans got back from gateways? |
| [overload](overload.md) | What went wrong on starved machines? |
| [first-release](first-release.md) | What did its checks find, and what did it still get wrong? |

## Gateways and rules

| Entry | Question |
|---|---|
| [ingest](ingest.md) | Why this batch protocol and client? |
| [real-clients](real-clients.md) | What broke with stock MQTT and InfluxDB clients? |
| [language](language.md) | How can a language forgive slips and never guess? |
| [offers-and-codes](offers-and-codes.md) | How do offered corrections, alarm codes, counters and renames work? |
| [asking-the-logs](asking-the-logs.md) | How are sensors inspected, and rules tried on the past, beside live alerting? |
| [stages](stages.md) | How can every step be recomputed, bit for bit? |
| [resting](resting.md) | How do thousands of quiet rules cost next to nothing? |
| [a-gateway-has-a-record](a-gateway-has-a-record.md) | What does a site declare of a gateway, so that the farm need not guess? |
| [a-change-of-quality](a-change-of-quality.md), [no-value](no-value.md) | When does a failure count from, and which values are no readings? |
| [sparkplug-births](sparkplug-births.md) | Which birth is a message of, what was lost before one, and how much may wait in memory? |
| [sparkplug-nodes](sparkplug-nodes.md) | How is a node followed across connections, and its parked data found? |
| [spool](spool.md), [steady-values](steady-values.md), [overtaken-samples](overtaken-samples.md) | How is what edges read kept at once, and a steady OPC UA value known? |
| [moving-once](moving-once.md), [admins-offset](admins-offset.md), [hearing-fast-clocks](hearing-fast-clocks.md) | How often may a sample move, how far back does an offset reach, and when is a fast clock heard? |
| [records-in-doubt](records-in-doubt.md) | When does a record wait for its samples' dates? |
| [imports](imports.md), [keeping-ids](keeping-ids.md), [readers-and-imports](readers-and-imports.md) | What does an import do to tasks, and when does a sensor keep its id? |
| [like-with-like](like-with-like.md) | How are two windows made to cover the same time? |
| [admission](admission.md) | How does a farm refuse rules that it has no room for? |

## The link

| Entry | Question |
|---|---|
| [transport](transport.md) | Why paced UDP with repairs, and not TCP? |
| [changing-links](changing-links.md) | How does the transport follow a link in low orbit? |
| [two-links](two-links.md) | Why are two links one connection? |
| [codec](codec.md) | How small can samples be made? |
| [scheduler](scheduler.md) | What is sent first? |
| [late-alerts](late-alerts.md) | Why did a storm's alerts reach headquarters late? |
| [reconnecting](reconnecting.md) | How does a farm change headquarters machines quickly? |

## Headquarters and people

| Entry | Question |
|---|---|
| [what-moved-first](what-moved-first.md) | Which of a snapshot's streams left its earlier range first? |
| [paging](paging.md) | How is somebody woken? |
| [receivers](receivers.md) | How is a receiver changed without loss, and a turbine's state kept at a broker? |
| [control-room](control-room.md) | What does a shift need on one page? |
| [access-by-farm](access-by-farm.md) | How is a person limited to farms, or signed in by the company? |
| [archive](archive.md) | How are snapshots stored and replicated? |
| [verification](verification.md), [manifest](manifest.md) | When may headquarters say complete, also if samples come late? |
| [hq-memory](hq-memory.md) | Why did its memory grow? |
| [api](api.md) | Why this API, and these sign-ins? |
| [crowds](crowds.md) | How do crowds of readers and large imports delay nobody else? |
| [pages](pages.md) | How does a huge snapshot open as fast as a small one? |
| [shown-is-true](shown-is-true.md) | How does what is shown stay true? |
| [snapshots-by-hand](snapshots-by-hand.md) | How can a person ask for a cut, with the link down, and hold up no alert? |
| [cases](cases.md) | Which key signs an export, and how does a case keep alerts that come later? |
| [exports](exports.md) | How can an export be checked, whatever its format? |
| [joining](joining.md) | How do machines join, renew and get revoked? |
| [farm-settings](farm-settings.md) | How are settings changed, and logs fetched, with no shell on an edge? |
| [trend-import](trend-import.md) | Which faults of an old SCADA file refuse it, and where does the page read one? |
| [trends](trends.md) | How are ten-minute values kept exact, cheaply, for two years? |
| [event-log](event-log.md) | How does each change of a code reach headquarters, and how is a year of them searched? |
| [search-by-subject](search-by-subject.md) | How are alerts found by verdict, code, component and words, with no cost to a storm? |
| [manual](manual.md) | How are the API's description and the settings page kept true? |
| [shorter-manual](shorter-manual.md) | What did cutting the manual lose, and can a newcomer find the code by it? |

## Testing and measuring

| Entry | Question |
|---|---|
| [testbed](testbed.md), [signals](signals.md) | How are real clusters and their turbines simulated? |
| [harder-scenarios](harder-scenarios.md) | How are failures on real wiring, small farms, low orbit and a large fleet measured? |
| [checker](checker.md) | How are the promises checked from outside? |
| [simulation](simulation.md), [replaying-seeds](replaying-seeds.md), [leads-seeds](leads-seeds.md) | How does the whole system run in virtual time, the same each time? |
| [independent-check](independent-check.md) | Does 0.4.0 keep each promise on real processes, as seen from outside? |
| [strict-checks](strict-checks.md), [audit](audit.md) | What did the checks excuse, and who checked them? |
| [standing](standing.md) | Do the manual's waits and withdrawals keep the promises? |
| [ci](ci.md) | Why did CI take 24 minutes? |
| [changed-checks](changed-checks.md) | Is each changed test as strict as it was? |
| [flaky-tests](flaky-tests.md) | Why did tests fail now and then? |
| [measurements](measurements.md) | Which runs are behind the figures of 0.2.0 and 0.3.0, and which gave none? |
| [baseline](baseline.md) | What are the figures compared with? |
| [scale](scale.md), [fleet](fleet.md), [fleet-0.7.0](fleet-0.7.0.md) | What happened on a fleet of real machines? |
| [where-the-time-goes](where-the-time-goes.md) | How far is each phase of the full fleet from its limit, and why are the last ones last? |
| [takeover](takeover.md) | Why were alerts late after an edge came back? |
| [power-cuts](power-cuts.md) | What did real power cuts and partitions of a whole farm do? |
| [leads-direct](leads-direct.md), [leads-imports](leads-imports.md), [leads-records](leads-records.md) | What became of the leads that 0.5.0 left? |
| [reading](independent-0.6.0-reading.md), [imports](independent-0.6.0-imports.md), [gateways](independent-0.6.0-gateways.md), [Sparkplug](independent-0.6.0-sparkplug.md), [speed](independent-0.6.0-speed.md), [slow faults](independent-0.6.0-slow-faults.md), [evidence](independent-0.6.0-evidence.md), [the release](independent-0.6.0-release.md), [history](independent-0.6.0-history.md) | What did independent tests of the new mechanisms find? |
| [quick-tier](quick-tier.md) | Which tests run in five minutes, and how are seeds' answers compared? |
| [checks-of-0.6.0](checks-of-0.6.0.md) | What did the scripts, the seeds and CI show after these fixes? |
| [sweep-of-0.6.0](sweep-of-0.6.0.md) | Which of 3,000 new seeds fail on the release, and why? |
| [failure-tail](failure-tail.md) | Why did some pictures take 20 s after an edge failed? |
| [answering-without-a-holder](answering-without-a-holder.md) | How does a field gateway send a window's end before its failed edge is dropped? |
| [recovery-baseline](recovery-baseline.md) | How did 0.5.0 fare when starved, slow or far behind? |
| [stages-and-overload](stages-and-overload.md) | Does a farm come back from a blackout in stages, or from four minutes short of cores? |
| [speed-of-0.7.0](speed-of-0.7.0.md) | Where does the time go on a farm's bad days, and what did each round of changes gain? |
| [backlog-first](backlog-first.md) | Why did live samples cost more while tasks were behind, and what goes first after a blackout? |
| [gathering](gathering.md) | How often is a blackout's past read, and when may a review wait for the rest of its backlog? |
| [backlogs-beside-live](backlogs-beside-live.md) | What does an open backlog cost, and why is a blackout in stages judged so slowly? |
| [one-crossing](one-crossing.md) | How does a picture with late samples come to need one crossing of the link, and what still idles that? |
| [work-that-grows](work-that-grows.md) | What work does an edge do for being late, and what bounds it? |
| [changed-checks-of-0.7.0](changed-checks-of-0.7.0.md) | Is each check that 0.7.0 changes as strict as before? |
| [promises-of-0.7.0](promises-of-0.7.0.md) | Which promises that 0.6.0 weakened are restored, and where does the manual still contradict itself? |
| [checks-of-0.7.0](checks-of-0.7.0.md) | What did the checks show after those fixes, what do they cost, and what is left? |
| [sweep-of-0.7.0](sweep-of-0.7.0.md) | Which new seeds failed on the way to that release, and why do its recorded answers differ? |
| [bugs](bugs/README.md) | Who found each bug, what caused it, and how was it mended? |
| [falling-behind](falling-behind.md) | Why did a farm wired as real ones are never catch up? |
| [release-0.3.0](release-0.3.0.md) | What did that release change, in full? |
| [release-0.4.0](release-0.4.0.md) | And that one? |
| [release-0.5.0](release-0.5.0.md) | What did the last checks of 0.5.0 on real processes show? |
| [release-0.6.0](release-0.6.0.md) | Which runs are behind the figures of 0.6.0? |
| [costs-of-0.5.0](costs-of-0.5.0.md) | What the fixes since 0.4.0 cost |
| [mixed-releases](mixed-releases.md), [upgrading-a-fleet](upgrading-a-fleet.md) | How do two releases work side by side, and does a fleet upgrade under load with no loss? |
| [upgrades-over-the-link](upgrades-over-the-link.md) | How does an unattended edge take a new program, and go back from a bad one? |
| [fleet-trial](fleet-trial.md) | What did a trial of settings, bundles, upgrades and receivers find? |
| [at-a-limit](at-a-limit.md) | When is a value at its limit, and not beyond it? |
| [reading-the-past](reading-the-past.md) | In what order does a farm do the work that a failover or a backlog leaves? |
| [one-pass](one-pass.md) | How is the past read once for all of a lane's tasks? |
| [flat-reads](flat-reads.md) | What does one read of the past cost, and what is read that nobody needs? |
| [backlogs](backlogs.md) | How does a farm take in backlogs, and work on when it is overloaded? |
| [parked-frontiers](parked-frontiers.md) | How is a backlog judged only once, while silence and rules across turbines go on? |
| [catching-up](catching-up.md), [the-gate](the-gate.md) | What sets the pace at which a farm takes in a backlog? |
| [one-scheduler](one-scheduler.md), [the-cliff](the-cliff.md) | How does an edge share its processors, and what does it take in when it has too few? |
| [deputy](deputy.md) | How do pictures go on when a machine on the link fails? |
| [storm-ends](storm-ends.md) | How do many windows end at once? |
| [standby](standby.md) | How does a window end before its failed edge is dropped? |
