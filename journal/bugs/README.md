# Bugs

One file for each: who found it, how it showed, its cause, its fix and its test. "Mended in part" means that the file names something that is left.
"Two worlds" give the same input, and the product says what is true in both.
With "No wrong answer", what is left concerns only tests, cost or reach. Open ones come first. [Known issues](../../docs/known-issues.md) says what users would see of those.

| Bug | What goes wrong | State |
|---|---|---|
| [seed-77966070](seed-77966070.md) | the last failures of the release's sweep | Open |
| [feed-flicker](feed-flicker.md) | a returning edge's feed takes a confirmed alert back to provisional for a moment | Open |
| [deaf-device](deaf-device.md) | a Modbus device that hangs up on one block, and is then deaf, has its later blocks starved | Open |
| [seed-23066078](seed-23066078.md) | a record lists no gap where one sample is missing, as an edge joins | Open |
| [client-step](client-step.md) | a Go client's change just after its clock is put right is dated by the old offset | Open |
| [seed-87566049](seed-87566049.md) | twins with rounded times still give wrong answers | Open |
| [seed-86566010](seed-86566010.md) | alerts reach headquarters late as a paused machine wakes | Open |
| [seed-931066043](seed-931066043.md) | a switch that edges read is `order_unknown` for 18 ms | Open |
| [seed-87816000](seed-87816000.md) | a twin's right clock is listed as ambiguous after a blackout | Open |
| [seed-78066030](seed-78066030.md) | a bridged node's samples count as unheard after starvation | Open |
| [seed-64066043](seed-64066043.md) | a silence that outlasts a lost quorum raises no alert | Open |
| [seed-21066061](seed-21066061.md) | samples that an edge takes as it is retired stay on one disk | Open |
| [early-regain](early-regain.md) | a Modbus switch's gap ends up to 0.9 s before its first new reading | Open |
| [seed-71000022](seed-71000022.md) | starved edges send a window's end again after its acknowledgement | Open |
| [seed-911053022](seed-911053022.md) | the start of a moved backlog is `source_silent` in one revision | Open |
| [seed-73053020](seed-73053020.md) | after an admin's offset, one revision has samples at both their times | Open |
| [summit-2](summit-2.md) | late samples for a forgotten alert leave its record partial | Open |
| [seed-70053018](seed-70053018.md) | a step back within a blackout's backlog is `farm_down` for a while | Open |
| [seed-73053007](seed-73053007.md) | a record's revision waits a minute after an admin's offset | Open |
| [seed-243707](seed-243707.md) | an alert comes 0.6 s late, with one disk full and another put back | Open |
| [seed-978437100](seed-978437100.md) | near a long backlog's end, a gap changes to `not_arrived` | Mended in part |
| [seed-87803011](seed-87803011.md) | a twin's resend counts twice in a rounded second of nine samples | Mended in part |
| [seed-63100032](seed-63100032.md) | an alert is late if a clock steps back as an edge restarts | Mended in part |
| [twin-dated](twin-dated.md) | a twin's backlog is dated in full, though no clock is wrong | Mended in part |
| [slow-hq-failover](slow-hq-failover.md) | pictures took 8 s when one of headquarters' machines failed | Open |
| [sign-late](sign-late.md) | a late sign of life dates a silence up to 1 s late | Mended in part |
| [sec-1](sec-1.md) | a credential that is used at a farm works at headquarters | Open |
| [steady-step](steady-step.md) | a steady sensor's record lists no step of its clock | Open |
| [seed-92001189](seed-92001189.md) | an alert is late after starved edges lose their quorum | Open |
| [seed-92000952](seed-92000952.md) | a step back of whole flushes, in a shuffled backlog, is dated one flush late | Open |
| [rare-words](rare-words.md) | a search for a rare word passes over every note | Open |
| [starved-step](starved-step.md) | a clock's step back on starved edges is dated late | Open |
| [fast-limit](fast-limit.md) | a limit beside a `silent` test waits for the farm's clock | Open |
| [seed-78000289](seed-78000289.md) | a Sparkplug node's alert is a few seconds late after its gateways were starved | Open |
| [backlog-5](backlog-5.md) | while a full-size farm catches up, a first revision blames a sensor for one sample | Open |
| [K62](K62.md) | after a blackout, alerts came seconds late | Open |
| [K58](K58.md) | alerts that had waited for the quorum come seconds after its return | Open |
| [K45](K45.md) | too little processor time makes alerts late | Open |
| [K64](K64.md) | a returning edge's alerts are late | Open |
| [count-3](count-3.md) | a small farm judges for minutes after 38 s with no quorum | Open |
| [K61](K61.md) | a storm of 60,000 alerts is seconds late | Open |
| [seed-71310986](seed-71310986.md) | a move revises a complete record only to mark its times | Open |
| [seed-71310343](seed-71310343.md) | with no quorum, an edge with an old disk works alone | Open |
| [seed-71321201](seed-71321201.md) | a switch is unsure as `farm_restarted`, though one edge kept running | Open |
| [frozen-taker](frozen-taker.md) | a field gateway's alerts wait until it leaves a frozen edge | Open |
| [seed-78053001](seed-78053001.md) | the check took a new linked snapshot's cut for one that was left open | The check was wrong |
| [summit-3](summit-3.md) | after an outage, one rule's flood makes another's lone alerts late at headquarters | Mended |
| [seed-86053018](seed-86053018.md) | a Go client that starts beside a lone edge keeps its wrong clock | Mended |
| [fast-signs](fast-signs.md) | a slightly fast clock makes a gateway's switches silent for good | Mended |
| [lone-disk](lone-disk.md) | what only one edge had of a lost quorum passes for kept, and then for a silence | Mended |
| [hang-ups-vouch](hang-ups-vouch.md) | a Modbus switch keeps its value for 3 s after its device has gone | Mended |
| [lone-pulse](lone-pulse.md) | a switch keeps a pulse that only a cut-off edge saw, if that edge then dies | Mended |
| [seed-927437009](seed-927437009.md) | a record keeps a steady value's sample that a late change has taken back | Mended |
| [seed-978053004](seed-978053004.md) | a silence across an import names input that it never lacked | Mended |
| [seed-94053003](seed-94053003.md) | a complete record lacks a slow sensor's last sample for a second | Mended |
| [seed-94053005](seed-94053005.md) | a slow sensor's records stay `not_dated` for minutes after a backlog | Mended |
| [seed-24437014](seed-24437014.md) | a switch's span stays `edges_away` though every edge is back | Mended |
| [seed-91001610](seed-91001610.md) | alerts resume just late after a blackout in which two edges have failed | Mended |
| [twin-signs](twin-signs.md) | a twin's lagging stream hides a switch's silence | Mended |
| [owed-late](owed-late.md) | after a backlog, each alert of a flood goes through all the cuts' late wants | Mended |
| [summit-1](summit-1.md) | past the limit of remembered alerts, a true alert is withdrawn | Mended |
| [held-silence](held-silence.md) | silences ring for gateways that the farm holds back | Mended in part |
| [backlog-bytes](backlog-bytes.md) | samples cross the link again | Mended in part |
| [wallclock-5](wallclock-5.md) | edges that start with their clocks behind lose a field gateway's alerts | Mended in part |
| [reader-away](reader-away.md) | the time in which no edge reads a turbine is put down to its source | Mended in part |
| [brink-2](brink-2.md) | a rule of silence unpacks a whole backlog, and an edge passes 4 GiB | Mended in part |
| [brink-3](brink-3.md) | a backlog of over 10 minutes has every sample dated again | Mended in part |
| [count-of-sensors](count-of-sensors.md) | health reads a backlog's notices again and again | Mended in part |
| [gauge-5](gauge-5.md) | one slow path between two edges keeps gateways out of an idle edge | Mended in part |
| [last-batches-unread](last-batches-unread.md) | a busy edge drops the last batches of a gateway that has died | Mended in part |
| [latch-6](latch-6.md) | what the fixes to receivers left, or broke | Mended in part |
| [live-first](live-first.md) | a gateway that sends live samples first never gets to its backlog | Mended in part |
| [look-14](look-14.md) | a case and the counts did not say that a farm was unheard | Mended in part |
| [outside-12](outside-12.md) | at a broker that allows a user one connection, each event took the states offline | Mended in part |
| [outside-6](outside-6.md) | one turbine with many alerts took all the states offline | Mended in part |
| [plug-21](plug-21.md) | with fixed aliases, a bridge's move gives samples to the wrong sensor | Mended in part |
| [plug-23](plug-23.md) | with no rebirth, one edge's restart leaves steady switches unknown for good | Mended in part |
| [plug-29](plug-29.md) | a Sparkplug clock that is put right just after the first birth loses data | Mended in part |
| [plug-32](plug-32.md) | a failure in a backlog shrinks to an instant, with no mark | Mended in part |
| [sec-2](sec-2.md) | an admin whom a disk image revived could keep their access | Mended in part |
| [sec-4](sec-4.md) | mail with no password went to any server, with any certificate or none | Mended in part |
| [stage-1](stage-1.md) | work on the past costs many times what it should | Mended in part |
| [stalled-build](stalled-build.md) | an upgraded edge that judged nothing kept its turbines for five minutes | Mended in part |
| [verge-3](verge-3.md) | a farm that polls Modbus at 100 Hz stays overloaded once it has missed polls | Mended in part |
| [wallclock-1](wallclock-1.md) | once the edges' clocks are put right, the Go client's turbines raise nothing | Mended in part |
| [wallclock-2](wallclock-2.md) | an edge's clock is set back, and its gateways' alerts are withdrawn | Mended in part |
| [wallclock-3](wallclock-3.md) | an edge whose clock is ahead makes its field gateways silent | Mended in part |
| [twin-old-copy](twin-old-copy.md) | a twin's old copies hide a silence | Mended in part |
| [lever-poll](lever-poll.md) | a returning edge's Modbus answers replace some that were saved | Mended in part |
| [failover-seam](failover-seam.md) | after a failover, first revisions blame a sensor for one sample | Mended in part |
| [silence-twice](silence-twice.md) | a true silence is withdrawn, and raised again one tick later | Mended in part |
| [chore-6](chore-6.md) | a dead edge that was retired and revoked sent false alerts when it booted | Mended in part |
| [loose-checks](loose-checks.md) | the simulation excused more on wrong clocks than the promises do | Mended in part |
| [upload-stall](upload-stall.md) | after field gateways' backlogs, a farm uploads next to nothing | Mended in part |
| [K5](K5.md) | if every HQ machine's index is damaged at once, only a backup helps | Mended in part |
| [K3](K3.md) | one run of `blackout` said that 594,072 samples had not arrived | Mended in part |
| [backlog-2](backlog-2.md) | a busy farm collapsed from a few turbines' backlog, and blamed its gateways | Mended in part |
| [outlet-4](outlet-4.md) | CSV exports had other numbers than were sent | Mended in part |
| [seed-71940005](seed-71940005.md) | a silence is confirmed, and withdrawn when the samples that ended it move | Mended in part |
| [frozen-orphan](frozen-orphan.md) | a node that was paused just before its launcher was killed stayed for good | Mended in part |
| [outside-4](outside-4.md) | one slow OPC UA node delays the whole turbine, and raises a false silence | Mended in part |
| [parts-as-signs](parts-as-signs.md) | an OPC UA backlog that comes in parts restates switches' old values | Mended in part |
| [lone-marks](lone-marks.md) | what a cut-off edge misses is a gap in values that the others read | Mended in part |
| [fast-polls](fast-polls.md) | an edge whose clock steps dates Modbus polls by it, and raises a false alert | Mended in part |
| [rounded-overtaken](rounded-overtaken.md) | the rest of a rounded second leaves no hole if the next overtakes it | Mended |
| [seed-911437009](seed-911437009.md) | a fast clock's leap in a backlog is called a silence for a while | Mended |
| [fleet-1](fleet-1.md) | a farm that is catching up passes its work from edge to edge | Mended |
| [depot-3](depot-3.md) | after a link's outage, the separate ends of a storm's alerts shared one message | Mended |
| [old-port-drain](old-port-drain.md) | a trial that closes a port may pass on what came through it | Mended |
| [seed-72011202](seed-72011202.md) | switches that a gateway loses with its name are put down to the source or the farm | The check was wrong |
| [shown-again](shown-again.md) | an edge that returns alone from a power cut shows committed alerts as new | Mended |
| [slow-not-dated](slow-not-dated.md) | after a failover, a slow sensor's record is `not_dated` | Mended |
| [small-words](small-words.md) | small faults of the tools and pages | Mended |
| [course-words](course-words.md) | a slow fault's course, the event log and the grid report say some untrue things | Mended |
| [engineer-3](engineer-3.md) | the worst value had no caveat when the peak was not seen | Mended |
| [seed-92002316](seed-92002316.md) | a reboot's gap is `not_dated` during a later backlog | Mended |
| [wallclock-6](wallclock-6.md) | one edge's fast clock makes its twin gateways silent | Mended |
| [stale-without](stale-without.md) | a confirmed alert names input as missing that the farm has | Mended |
| [drawn-815](drawn-815.md) | a fast clock's samples are misdated near its step | Mended |
| [rounded-slow](rounded-slow.md) | samples with rounded times are doubled, marked or left out | Mended, but for a limit |
| [verge-2](verge-2.md) | headquarters' memory grows while a farm that others save from is away | Mended |
| [hinge-5](hinge-5.md) | a case's export gives two sensors one name | Mended |
| [steward-4](steward-4.md) | a line that is cut inside a number is stored | Mended |
| [latch-8](latch-8.md) | after the link's outage, separate alerts are in no message | Mended |
| [onset-away](onset-away.md) | a slow fault's onset and worst value were wrong for good if two edges were away | Mended |
| [course-image](course-image.md) | headquarters lacked an alert's worst value and links after a disk image | Mended |
| [backlog-repeats](backlog-repeats.md) | `at most every` lost the repeats of a long fault in a backlog | Mended |
| [wiped-holders](wiped-holders.md) | a taker's spares were not offered if both holders came back at once with empty disks | Mended |
| [up-twins](up-twins.md) | `twin = true` in a fleet file declared no twin under `windsnap up` | Mended |
| [event-marks](event-marks.md) | events have no mark of a doubtful clock, and a trend rounds a large code | No wrong answer |
| [at-most-every](at-most-every.md) | `at most every` misses recordings | Mended |
| [steward-8](steward-8.md) | after a full disk and a restart, a true alert is withdrawn | Mended |
| [seed-91001664](seed-91001664.md) | a complete record gets its late samples only after 10 minutes | Mended |
| [half-imported](half-imported.md) | a file passes its preview, and its import stops half way | Mended |
| [seed-91000727](seed-91000727.md) | a record does not show an offset of just over a millisecond | Mended |
| [crawling-all-clear](crawling-all-clear.md) | an edge that crawls reports no problem while it is seconds behind | Mended |
| [history-before-birth](history-before-birth.md) | a Sparkplug birth is held against a value that history has replaced | Mended |
| [empty-end](empty-end.md) | an edge crashes as it stands in for an end with no sample | Mended |
| [stale-tally](stale-tally.md) | health counts a message as parked that has been read | Mended |
| [rounded-twice](rounded-twice.md) | a twin's rounded samples count twice after a step back | Mended |
| [seed-91000186](seed-91000186.md) | a birth's sample counts twice after a step back | Mended |
| [slow-return](slow-return.md) | after a short blackout, an alert is raised only when slow disks recover | Mended |
| [feed-after-blackout](feed-after-blackout.md) | a restarted edge's feed shows no notice while it waits for its ledger | Mended |
| [twin-one-time](twin-one-time.md) | a twin's samples of one time count twice | Mended, but for a limit |
| [starved-not-dated](starved-not-dated.md) | a dying gateway's last seconds were `not_dated` on starved edges | Check replaced |
| [seed-62000064](seed-62000064.md) | a steady sensor's record lists no step of its clock | Check replaced |
| [seed-71400045](seed-71400045.md) | three checks faulted answers that were right | Check replaced |
| [shared-by-order](shared-by-order.md) | a feed serves a switch's value that the log calls unknown | Mended |
| [seamless-step](seamless-step.md) | a step back hides inside a message of a shuffled backlog | Mended |
| [seed-78000925](seed-78000925.md) | a silence is `not_dated` for samples that can't belong in it | Mended |
| [seed-911000013](seed-911000013.md) | a long backlog's leap is `not_arrived` for a while | Mended |
| [seed-74600264](seed-74600264.md) | a story ended before a record's revision was due | Check replaced |
| [seed-74600319](seed-74600319.md) | a record is partial as `not_dated`, with no backlog | Mended |
| [seed-74600947](seed-74600947.md) | coverage calls a time ambiguous that is not | Mended |
| [plug-27](plug-27.md) | a change in the same write as a step back leaves the old value with no mark | Two worlds |
| [seed-74600958](seed-74600958.md) | an alert is missed after a field clock's step back and a blackout | Two worlds |
| [marks-held](marks-held.md) | a gateway's held value ignores an import that names its mark | Mended |
| [quality-order](quality-order.md) | a failure and its return change places in a backlog that is out of order | Mended |
| [seed-87000011](seed-87000011.md) | an alert is late after a field clock steps back | Mended |
| [twin-cost](twin-cost.md) | gateways that send everything to two edges overload the farm | Mended |
| [verge-1](verge-1.md) | on a farm that reads OPC UA, one edge's restart starts a collapse that doesn't mend | Mended |
| [verge-4](verge-4.md) | the edge that carried a farm alone is left out when the others return | Mended |
| [verge-5](verge-5.md) | a few bytes of a message keep megabytes of an overloaded edge's memory | Mended |
| [verge-6](verge-6.md) | two edges stay apart while only one of their connections is stuck | Mended |
| [verge-7](verge-7.md) | a part of an OPC UA backlog passes for all of its span | Mended |
| [seed-201256](seed-201256.md) | a silence names missing input for good, after an edge is retired | Mended |
| [seed-210168](seed-210168.md) | an alert waits for a rest whose cause has passed | Mended |
| [undeclared](undeclared.md) | what a gateway's record leaves undeclared was a guess, with a mark | Mended, but for a limit of upgrades |
| [seed-71700147](seed-71700147.md) | a record blames a clock's step for a gap that is 10 s away from it | Mended |
| [late-not-dated](late-not-dated.md) | after starvation, a record is `not_dated` long after its slow clock is live | Mended |
| [seed-71310176](seed-71310176.md) | an hour's step back inside a backlog takes 10 s to date | Mended |
| [K11](K11.md) | re-dating a fast clock's backlog withdraws confirmed alerts | Mended |
| [seed-32000253](seed-32000253.md) | alerts name input as missing, on a clock that is just 2 s slow | Mended |
| [left-204](left-204.md) | A true silence can be withdrawn, and raised again with another id | No fix is possible |
| [K1](K1.md) | an alert that only one cut-off edge has shown is lost with that edge's disk | No fix is possible |
| [clock-11](clock-11.md) | alerts wait after a field clock's step back | Mended for a declared order. For the rest no fix is possible |
| [steady-resend](steady-resend.md) | a steady sensor's resend that is as late as a later step counts again | No fix is possible |
| [K2](K2.md) | after a clock steps back, samples that equal earlier ones are taken for resends | No fix is possible |
| [K6](K6.md) | alerts that had not reached HQ are lost when a farm's ledger is begun again | No fix is possible |
| [K20](K20.md) | with irregular times, a sample that is lost before its gateway can go unnoticed | No fix is possible |
| [K22](K22.md) | a sample with no time counts twice when it is sent again | No fix is possible |
| [caveat-4](caveat-4.md) | Sparkplug samples that come before a birth are acknowledged and lost | No fix is possible |
| [K59](K59.md) | on an edge that is alone, a gateway that waits for its answer gets no alerts | No fix is possible |
| [wrench-2](wrench-2.md) | a station that 0.4.0 put on feeder 1 stays there | No fix is possible |
| [caveat-50](caveat-50.md) | If a farm's only edge is put back from a disk image, an alert that is raised again has another snapshot id there than at HQ | No fix is possible |
| [office-20](office-20.md) | requests that came together passed the limit of 20 snapshots by hand | Mended; the rest is no bug |
| [cable-7](cable-7.md) | a bridge's move makes Sparkplug switches unknown, though nothing is lost | No fix is possible |
| [seed-71850548](seed-71850548.md) | a true alert is withdrawn when two wrong clocks shut its gate | No fix is possible |
| [bridge-undeclared](bridge-undeclared.md) | an undeclared bridge's queued value is acknowledged and dropped | Mended |
| [import-moved-sequence](import-moved-sequence.md) | a record lists a jump in the numbers of a kind that has moved to another gateway's component | Mended |
| [import-retired-backlog](import-retired-backlog.md) | samples of a time in which a sensor was retired are acknowledged, and not shown | Mended |
| [retired-batch](retired-batch.md) | a batch's samples of a retired sensor were served, unless it was resent | Mended |
| [heading-place](heading-place.md) | a column headed `Time (Berlin)` is read as UTC | Mended |
| [sheet-range](sheet-range.md) | a sensor sheet's `range` overrides its `min` and `max` | Mended |
| [import-sliver](import-sliver.md) | a smaller count made alerts name input that was never due | Mended |
| [seed-72000006](seed-72000006.md) | a leader that is cut off sends what its successor has had acknowledged | Mended |
| [import-past-gap](import-past-gap.md) | a new id lacks samples that its old id has | Mended |
| [import-reconnect](import-reconnect.md) | a switch that edges read is unknown for a moment after an import | Mended |
| [import-without](import-without.md) | an alert says that it was judged without samples that the farm has | Mended |
| [seed-71700199](seed-71700199.md) | a complete record has two runs of samples, and doesn't declare that | Mended |
| [seed-71710001](seed-71710001.md) | a change is dated on the wrong side of a step back | Mended |
| [seed-71710006](seed-71710006.md) | an alert on a long mean is a tenth of a second early after a step back | Mended |
| [seed-71710180](seed-71710180.md) | an alert on old stamps is confirmed, and then withdrawn, when edges fail | Mended |
| [K27](K27.md) | a `silent` alert is dated up to 2 s late on a clock that is slightly fast | Mended |
| [chaos-silence](chaos-silence.md) | on an overloaded computer, the small `chaos` dates silences a second late | Mended |
| [chaos-last-batches](chaos-last-batches.md) | a busy edge dropped the last batches of a gateway that had died | Mended |
| [late-rule-silence](late-rule-silence.md) | the checker counted a silence from before its rule began | Mended |
| [field-1](field-1.md) | a node's failure is dated at its last change | Mended |
| [field-10](field-10.md) | a mail password with a mark is refused, or moves the webhook | Mended |
| [field-11](field-11.md) | a refresh with no ID token signs the person out | Mended |
| [field-12](field-12.md) | a zone that a file names is read as UTC | Mended |
| [field-13](field-13.md) | a maximum is imported as the mean | Mended |
| [field-14](field-14.md) | a turbine's status is taken for a quality | Mended |
| [field-15](field-15.md) | a scale is dropped with no word | Mended |
| [field-16](field-16.md) | `trends import` refuses ordinary files | Mended |
| [field-17](field-17.md) | a Sparkplug template is acknowledged and dropped | Mended |
| [field-18](field-18.md) | Alertmanager's "resolved" names no turbine or rule | Mended |
| [field-19](field-19.md) | a renewed site certificate is not served | Mended |
| [field-2](field-2.md) | a register's "no value" is a good reading | Mended |
| [field-3](field-3.md) | a steady OPC UA value is silent if the server doesn't renew its time | Mended |
| [field-4](field-4.md) | a steady OPC UA value is silent if keep-alives are 5 s apart | Mended |
| [field-5](field-5.md) | one odd Modbus answer costs the whole turbine | Mended |
| [field-6](field-6.md) | Sparkplug through a pool of connections is lost | Mended |
| [field-7](field-7.md) | one overtaken Sparkplug message blinds a node that can't be asked | Mended |
| [field-8](field-8.md) | backups that the bucket did not list counted as good | Mended |
| [field-9](field-9.md) | no mail through a relay with a self-signed certificate | Mended |
| [record-2b](record-2b.md) | rules on trends lost a turbine's past when its model changed | Mended |
| [record-3b](record-3b.md) | a new id dropped samples that edges read themselves | Mended |
| [record-4b](record-4b.md) | an export across a change of a turbine's model failed verify | Mended |
| [record-510](record-510.md) | records kept a gap in a switch that had got a new id | Mended |
| [record-512](record-512.md) | a complete record's provenance had a span with no markers | Mended |
| [record-513](record-513.md) | an old value passes for known where the only edge that read its change was lost | Mended |
| [record-515](record-515.md) | a cleared alert became active again, and two messages shared an id | Mended |
| [seed-71700158](seed-71700158.md) | a rightly stamped change was moved an hour back | Mended |
| [seed-72700123](seed-72700123.md) | samples on either side of a step back changed places | Mended |
| [seed-72700138](seed-72700138.md) | a sample was taken for a resend of its twin, and lost | Mended |
| [seed-78000001](seed-78000001.md) | an interim revision calls a reboot's gap `not_arrived`, two minutes after a blackout | Mended |
| [trial-1](trial-1.md) | the power curve pairs slow power with earlier wind | Mended |
| [trial-2](trial-2.md) | `verify` doesn't hold the samples against the alert | Mended |
| [trial-3](trial-3.md) | `trends export --until DAY` leaves that day out | Mended |
| [trial-4](trial-4.md) | `rules why` forgets how long a fault has stood | Mended |
| [trial-5](trial-5.md) | wrong advice for a `band` before a long window | Mended |
| [view-1](view-1.md) | a turbine that no rule covers shows as watched | Mended |
| [view-10](view-10.md) | replacing an escalation loses the alerts that waited for it | Mended |
| [view-11](view-11.md) | a trial that no farm has heard of "would have raised 0 alerts" | Mended |
| [view-12](view-12.md) | a peer's gap takes the tested value out of the record | Mended |
| [view-13](view-13.md) | Change a limit moves one end of an even range, and ticks unlike rules | Mended |
| [view-14](view-14.md) | a person's dialog closes as if it had saved the role that it showed | Mended |
| [view-2](view-2.md) | nothing marks a farm where no rule can ring | Mended |
| [view-3](view-3.md) | a farm with no quorum shows an empty backlog at headquarters | Mended |
| [view-4](view-4.md) | a turbine with no power for 8 s "kept producing" | Mended |
| [view-5](view-5.md) | the grid report counts no dips for a farm that has sent nothing | Mended |
| [view-6](view-6.md) | a hole in the trends raises an alert two weeks later | Mended |
| [view-7](view-7.md) | a try misses spikes that the trends show | Mended |
| [view-8](view-8.md) | New rule takes over a draft | Mended |
| [view-9](view-9.md) | Keep mine undoes a limit that it never touched | Mended |
| [watched-behind](watched-behind.md) | a farm that is behind counts a cut-off turbine as watched | Mended |
| [seed-23800043](seed-23800043.md) | a record lists a whole trickle as missing, with its samples | Mended |
| [seed-72011198](seed-72011198.md) | a backlog's alerts are confirmed just before its clock proves fast | Mended |
| [audit-9308](audit-9308.md) | OPC UA and Modbus samples are lost when edges die one after another | Mended |
| [audit-vanished](audit-vanished.md) | an alert that the last edge shows as it dies disappears | Mended |
| [seed-71323058](seed-71323058.md) | a withdrawn alert is confirmed for a moment, when a look undoes a move | Mended |
| [seed-74500518](seed-74500518.md) | a rightly stamped sample of a backlog is moved 7.5 s early | Mended |
| [caveat-7](caveat-7.md) | An admin's offset mends no sample that is kept | Mended |
| [audit-9103](audit-9103.md) | OPC UA switches are unknown while an edge reads them | Mended |
| [lever-6](lever-6.md) | an edge from a disk image overwrote whole trend rows with parts | Mended |
| [whole-disks](whole-disks.md) | after `drop-ledger` with no disk lost, records say `copies_lost` | Mended |
| [lever-1](lever-1.md) | a farm that was put back from disk images disagreed with HQ on its alerts | Mended |
| [regrown-set](regrown-set.md) | a restore grew a set that had since shrunk again | Mended |
| [K21](K21.md) | a QoS 2 message with no time counts twice if its first copy is on edges that are away | Mended |
| [wire-12](wire-12.md) | After a lost birth, Sparkplug data is read by the old aliases | Mended |
| [cable-4](cable-4.md) | a bridge's retained values are taken as new samples at each move | Mended |
| [spanner-3](spanner-3.md) | a new token stops the rules that a gateway's steady switches gate | Mended |
| [pry-3](pry-3.md) | a retained start-up message undoes later values at a bridge's move | Mended |
| [caveat-2](caveat-2.md) | after a failover, OPC Classic's bad quality counts as good | Mended |
| [audit-9302](audit-9302.md) | a record lists 2 s of a switch as `not_arrived` for good | Mended |
| [away-silence](away-silence.md) | a silence ended with nothing heard | Mended |
| [checked-silence](checked-silence.md) | a snapshot by hand of silent sensors waited for its deadline | Mended |
| [chisel-1](chisel-1.md) | a steady OPC UA value keeps another node's lag | Mended |
| [chisel-2](chisel-2.md) | one slow OPC UA Read stops steady values for 30 s | Mended |
| [chisel-3](chisel-3.md) | an import that changed `on change` counted 31 s twice in a trend row | Mended |
| [chisel-4](chisel-4.md) | a node's own birth during its edge's freeze left its switches unknown | Mended |
| [early-401](early-401.md) | an edge with no configuration called good tokens wrong | Mended |
| [empty-accounts](empty-accounts.md) | an HQ that was begun empty replaced its farms' accounts with its own | Mended |
| [feeder-try](feeder-try.md) | a try on verdicts couldn't tell for a feeder's alert | Mended |
| [flaky-ledger-again](flaky-ledger-again.md) | a test of a new ledger failed now and then | Mended |
| [future-bucket](future-bucket.md) | a backup from a fast clock kept the restored HQ out of its bucket | Mended |
| [gauge-4](gauge-4.md) | the grid report invented a dip before a swell | Mended |
| [half-retired](half-retired.md) | a `retire` at HQ that was cut short left its machine "being retired" | Mended |
| [held-messenger](held-messenger.md) | an edge with no quorum stayed with an HQ machine that had lost its own | Mended |
| [idle-rules](idle-rules.md) | adding a farm again after a restore stopped its own rules | Mended |
| [ledger-2](ledger-2.md) | a farm with no quorum kept dialling the machine that hung up on it | Mended |
| [ledger-3](ledger-3.md) | an edge that restarted on a slow disk never came back into a view that needed it | Mended |
| [ledger-4](ledger-4.md) | relays filled a slow link, so that no rule reached its farm | Mended |
| [ledger-route](ledger-route.md) | a leader with no route kept the lead if the edges with one were slow | Mended |
| [lever-10](lever-10.md) | a farm that had just been upgraded could give no rule back after a restore | Mended |
| [lever-2](lever-2.md) | after a restore, an alert of a lost rule first got an empty partial record | Mended |
| [lever-3](lever-3.md) | an alert that was collecting at a restore sent no `snapshot_saved` for a partial record | Mended |
| [lever-4](lever-4.md) | after a new ledger or a disk image, a snapshot by hand was complete without late changes | Mended |
| [lever-5](lever-5.md) | a new id made a trend row count field samples twice | Mended |
| [lever-7](lever-7.md) | an HQ of three whose certificates had all expired never started again | Mended |
| [lever-8](lever-8.md) | an edge that returned after hours overwrote whole trend rows with parts | Mended |
| [lever-9](lever-9.md) | after `drop-ledger`, a step of an earlier version of its rule was never sealed | Mended |
| [lost-hold](lost-hold.md) | a lone HQ's disk image lost a hold, and retention went on | Mended |
| [plumb-1](plumb-1.md) | a batch gateway with components lost the id between two imports | Mended |
| [pry-look](pry-look.md) | a Go gateway that looked a sensor up again seemed to restart | Mended |
| [renamed-token](renamed-token.md) | a gateway's token that a farm had given back was removed on the next farm's word | Mended |
| [second-ledger](second-ledger.md) | a new ledger forgot what the earlier ones had left unjudged | Mended |
| [seed-71320160](seed-71320160.md) | a change in a gap of a fast clock lost its offset | Mended |
| [seed-71320161](seed-71320161.md) | a limit's alert named input as missing, of which only the arrivals were | Mended |
| [seed-71320198](seed-71320198.md) | a lone switch's alert named a change as missing that the farm had | Mended |
| [seed-71320226](seed-71320226.md) | samples in doubt withdrew a confirmed alert | Mended |
| [seed-71320281](seed-71320281.md) | a shared timing marked 1.4 s of samples that came in time | Mended |
| [seed-71320389](seed-71320389.md) | a change had no mark, though the next proved its clock fast | Mended |
| [seed-71321321](seed-71321321.md) | another alert's piece revised a complete record | Mended |
| [seed-72010128](seed-72010128.md) | a flush under a gateway's new name was listed as ambiguous | Mended |
| [seed-72010304](seed-72010304.md) | a switch was unknown if its gateway resent samples under a new name | Mended |
| [seed-72010349](seed-72010349.md) | a sensor that paused just after a step forward was called `as_sent` | Mended |
| [seed-72011164](seed-72011164.md) | a switch's change that had been moved came back after a blackout | Mended |
| [seed-74000784](seed-74000784.md) | a span of a snapshot by hand crossed again after its acknowledgement | Mended |
| [series-drawn](series-drawn.md) | three ways in which a switch's value depended on when it was read | Mended |
| [slow-hold](slow-hold.md) | a ten-minute sensor with jitter never met a `for` on trends | Mended |
| [socket-1](socket-1.md) | a shelf hid a fault that had ended before the shelf was made | Mended |
| [socket-10](socket-10.md) | mute Modbus registers blind their neighbours for 3 s each | Mended |
| [socket-11](socket-11.md) | a switch with a new id counted time twice in its trend row | Mended |
| [socket-2](socket-2.md) | the grid report invents a trip, and misses a dip | Mended |
| [socket-3](socket-3.md) | a try gave an all-clear for a dead sensor | Mended |
| [socket-4](socket-4.md) | a try on trends dropped a gate's `for`, unsaid | Mended |
| [socket-5](socket-5.md) | after its outage, a pager was woken for nothing, or outside its hours | Mended |
| [socket-6](socket-6.md) | a wrong median direction, and a wrong strongest tone | Mended |
| [socket-7](socket-7.md) | an OPC UA value that flickers is silent once it is steady | Mended |
| [socket-8](socket-8.md) | an OPC UA node that is deleted and added again is never read | Mended |
| [socket-9](socket-9.md) | a spare tag, or another device's birth, made switches unknown at a bridge's move | Mended |
| [straggling-change](straggling-change.md) | a switch kept its old value if it changed just as an import gave it a new id | Mended |
| [to-and-fro](to-and-fro.md) | an undone import could fill the log | Mended |
| [unsynced-wipe](unsynced-wipe.md) | a power cut straight after `wipe` brought keys and data back | Mended |
| [pry-12](pry-12.md) | a short freeze of a bridge's edge makes Sparkplug switches unknown | Mended |
| [seed-71310995](seed-71310995.md) | a partial record restates a switch's old value | Mended |
| [seed-71310268](seed-71310268.md) | a gateway that is always behind has samples moved from before its step | Mended |
| [pry-silence](pry-silence.md) | a new id starts a sensor's silence afresh | Mended |
| [pry-back](pry-back.md) | records are partial when an import gives sensors their first ids again | Mended |
| [audit-9104](audit-9104.md) | a gated alert is late, or missed, just after a new connection | Mended |
| [glass-3](glass-3.md) | the grid report said "Dips 0" of the sag that raised its alert | Mended |
| [starved-rebirth](starved-rebirth.md) | a Sparkplug switch has a needless gap while its edge is starved | Mended |
| [pry-10](pry-10.md) | a switch that changes just after an import has a hole up to that | Mended |
| [shelf-forgotten](shelf-forgotten.md) | at its farm, a cleared alert stops being `shelved` | Mended |
| [cable-1](cable-1.md) | a Go gateway restates a switch's old value after an import | Mended |
| [cable-2](cable-2.md) | a steady OPC UA value that was bad for a second is never asked for again | Mended |
| [cable-3](cable-3.md) | a batch backlog is dropped after an import | Mended |
| [cable-5](cable-5.md) | a QoS 2 change that is read on waking outranks later ones | Mended |
| [cable-6](cable-6.md) | a new OPC UA session invents a sample of a sensor with a slower clock | Mended |
| [cable-8](cable-8.md) | one gateway's end blinds a switch that another has reported | Mended |
| [cable-9](cable-9.md) | a window that crosses an import lacks a steady switch with a new id | Mended |
| [glass-1](glass-1.md) | a rule on trends took a dead probe for a change | Mended |
| [glass-2](glass-2.md) | on trends, a period with two producing states didn't count as producing | Mended |
| [glass-4](glass-4.md) | untrue figures in the grid report | Mended |
| [glass-5](glass-5.md) | a rule on trends raised and cleared behind a closed gate | Mended |
| [glass-6](glass-6.md) | `trends import` stored values that their file marked bad | Mended |
| [glass-7](glass-7.md) | small untrue answers | Mended |
| [glass-8](glass-8.md) | on trends, one stopped turbine blinded a farm's count, and a direction lost its turns | Mended |
| [glass-9](glass-9.md) | a new id for a gate's sensor cost a first fault its alert | Mended |
| [pry-1](pry-1.md) | another device's quality withdraws true alerts | Mended |
| [pry-11](pry-11.md) | an admin's 0 for a historian lost its switches | Mended |
| [pry-13](pry-13.md) | undoing an import leaves a hole of an instant in each switch | Mended |
| [pry-2](pry-2.md) | a rebooted gateway's start-up message is dropped | Mended |
| [pry-4](pry-4.md) | bad zeros outlast an import | Mended |
| [pry-5](pry-5.md) | OPC UA changes that are published a second late lose alerts | Mended |
| [pry-6](pry-6.md) | an import that is undone exhausts the edges' memory | Mended |
| [pry-7](pry-7.md) | a restore revived a token whose revocation had reached a farm with no quorum | Mended |
| [pry-8](pry-8.md) | an offset of 0 for a mended clock withdrew true alerts | Mended |
| [pry-9](pry-9.md) | a batch gateway loses samples at its second import | Mended |
| [pry-gap](pry-gap.md) | an inherited value fills a gap in its past, and raises a false alert | Mended |
| [seed-71310051](seed-71310051.md) | a farm that listened says that it has not judged silences | Mended |
| [seed-71310136](seed-71310136.md) | with no healthy edge, the Go client stays 4 s on a frozen one | Mended |
| [seed-71310145](seed-71310145.md) | `marker_not_arrived` with no fault | Mended |
| [seed-71310405](seed-71310405.md) | snapshots wait out a doubt that no edge follows | Mended |
| [seed-71310651](seed-71310651.md) | an active alert named a hole that a backlog had filled | Mended |
| [seed-71310854](seed-71310854.md) | a fast clock stayed in doubt for ten minutes | Mended |
| [spanner-1](spanner-1.md) | the retired one of two HQ machines accepted revoked tokens | Mended |
| [spanner-2](spanner-2.md) | a restore brought back ended sessions and used sign-in links | Mended |
| [spanner-4](spanner-4.md) | after `drop-ledger`, an open record of a rule with a step stayed partial | Mended |
| [spanner-5](spanner-5.md) | after a restore, records came back without the sensors by which a set had grown | Mended |
| [spanner-6](spanner-6.md) | a farm whose link was up went on accepting a revoked token | Mended |
| [crack-5](crack-5.md) | an import that is undone forgets a steady switch | Mended |
| [seed-93000813](seed-93000813.md) | a reboot's gap was listed as `not_dated` | Mended |
| [clock-drawn](clock-drawn.md) | one drawn gateway in a thousand was misdated | Mended |
| [seed-93000743](seed-93000743.md) | Samples near a clock's step are misdated, or their two runs aren't declared | Mended |
| [seed-71650030](seed-71650030.md) | a clock that was put right kept part of its offset for good | Mended |
| [handover-blink](handover-blink.md) | a switch is unknown for a moment, with nothing lost | Mended |
| [K65](K65.md) | a gateway's backlog is judged late | Mended |
| [caveat-32](caveat-32.md) | Replacing a dead edge lists all its time away as unjudged, though the others judged it | Mended |
| [caveat-33](caveat-33.md) | `wipe` needs `--lose-data` even after a clean retirement, so that flag guards nothing | Mended |
| [left-613](left-613.md) | refused or hung messages hold up a receiver's others | Mended |
| [seed-1000002](seed-1000002.md) | a switch's backlog alerts late while an edge is away, just after another was retired | Mended |
| [seed-71850166](seed-71850166.md) | a switch is unsure though its gateway has only moved | Mended |
| [crack-7](crack-7.md) | After a restore, a pager's incident that was opened since the backup is never resolved | Mended |
| [seed-71400226](seed-71400226.md) | samples that are moved, and moved back, cross the link twice | Mended |
| [seed-71990102](seed-71990102.md) | alerts are seconds late in two stories with wrong clocks | Mended |
| [stop-panic](stop-panic.md) | an edge could panic as it stopped | Mended |
| [bare-read](bare-read.md) | a test of bare reads failed 9 of 100 runs | Mended |
| [crack-1](crack-1.md) | one Sparkplug message out of order stops a node's alerting | Mended |
| [crack-2](crack-2.md) | a switch that got a new id outlives its node and its edge | Mended |
| [crack-3](crack-3.md) | a slow gate dates a clear by hand into a fault that has ended | Mended |
| [crack-4](crack-4.md) | After a restore, a webhook whose rule had been renamed never heard of the alerts from HQ's outage | Mended |
| [crack-6](crack-6.md) | After a restore, a farm that had been off line put an undone wording on the whole fleet | Mended |
| [left-doubt](left-doubt.md) | an alert names input as missing for good, though all of it came | Mended |
| [no-trends](no-trends.md) | a headquarters with no trends refused to replace its first machine, for their sake | Mended |
| [office-16](office-16.md) | a one-farm account's grid report says that headquarters has no snapshot | Mended |
| [plug-1](plug-1.md) | on MQTT, an edge with a full disk acknowledges samples under an old catalogue | Mended |
| [plug-10](plug-10.md) | an export had the tags, registers and alarm texts of another farm's model | Mended |
| [plug-11](plug-11.md) | a wrong clock's death turns complete records partial | Mended |
| [plug-2](plug-2.md) | a quiet Sparkplug node's reconnection raises a confirmed false silence | Mended |
| [plug-3](plug-3.md) | an import that gives a switch a new id forgets its value | Mended |
| [plug-4](plug-4.md) | a Sparkplug node's last words are never judged if it dies before its rebirth | Mended |
| [plug-5](plug-5.md) | a cut-off edge that reads by an outdated sheet overturns alerts | Mended |
| [plug-6](plug-6.md) | a will that is held up behind data leaves the dead time complete | Mended |
| [plug-7](plug-7.md) | the manual's bridge lost 13 s of Sparkplug samples when its edge froze | Mended |
| [plug-8](plug-8.md) | after a rename, a change of unit gave the Go client no error | Mended |
| [plug-9](plug-9.md) | a title that plainly says UTC loses to `--zone` | Mended |
| [screen-13](screen-13.md) | the rules page claims a shelf or a trial for a farm that lacks it | Mended |
| [screen-16](screen-16.md) | one row with no extremes hides a longer step's peak | Mended |
| [screen-24](screen-24.md) | a one-farm account is told that there has been no backup | Mended |
| [screen-27](screen-27.md) | two receivers on one host look alike | Mended |
| [screen-9](screen-9.md) | a rule with no name keeps its old limit in its name | Mended |
| [tally-1](tally-1.md) | a download at an edge ended as if whole, without samples that it did not list as missing | Mended |
| [tally-2](tally-2.md) | after a blackout, snapshots by hand wait minutes for a record | Mended |
| [tally-3](tally-3.md) | with a gateway that misses some readings, a storm keeps the farm busy for 15 minutes | Mended |
| [unproven-silence](unproven-silence.md) | a false silence was confirmed once a budget had dropped its input | Mended |
| [wire-6](wire-6.md) | a Go gateway's backlog is acknowledged and dropped after `on change` is edited | Mended |
| [wrench-1](wrench-1.md) | a farm on 0.4.0 takes a station with no feeder for the whole farm | Mended |
| [wrench-3](wrench-3.md) | a rename in two steps left the rule's webhook quiet | Mended |
| [wrench-5](wrench-5.md) | An HQ that was begun empty took over a bucket that had only 0.4.0's backups | Mended |
| [wrench-6](wrench-6.md) | a change at headquarters had a farm with no quorum shown as cut off | Mended |
| [upkeep-1](upkeep-1.md) | a new ledger gave a wrong complete record, false alerts and false reasons | Mended |
| [inlet-1](inlet-1.md) | a fast clock and over 64 switches have a turbine's alerts withdrawn and raised again for minutes | Mended |
| [inlet-6](inlet-6.md) | after a new token, or a move to reading directly, steady switches stay unknown | Mended |
| [judge-1](judge-1.md) | after a clock's step back, a state's next change is put in the past | Mended |
| [inlet-4](inlet-4.md) | after a clock steps back, a switch keeps its old value, with no mark | Mended |
| [inlet-5](inlet-5.md) | a slow clock's heartbeats hide an outage, so the record is complete | Mended |
| [trace-3](trace-3.md) | after a clear, a turbine with a slow clock raises nothing for its next fault | Mended |
| [behind-1](behind-1.md) | When one of a very large farm's three edges dies, the other two can fall ever further behind, and alerts are minutes late | Mended |
| [strain-3](strain-3.md) | after a dozen edits of its rules, a farm stops alerting | Mended |
| [judge-5](judge-5.md) | a report-on-change value is not tested as its gate opens | Mended |
| [pilot-5](pilot-5.md) | a switch's fault that comes back after the clear time doesn't ring | Mended |
| [judge-3](judge-3.md) | a rule on trends that goes by a station never alerts | Mended |
| [judge-8](judge-8.md) | a power curve on trends is blind with two anemometers | Mended |
| [judge-4](judge-4.md) | a rename or import ends the judging of a trend rule's last day | Mended |
| [judge-7](judge-7.md) | a false alert on trends stays confirmed | Mended |
| [judge-6](judge-6.md) | a station counts as part of feeder 1, and hides its outage | Mended |
| [witness-1](witness-1.md) | One broken path between two edges loses QoS 0 samples, and their alerts, for good | Mended |
| [chore-1](chore-1.md) | A restore cuts off gateways whose tokens are newer than the backup | Mended |
| [chore-2](chore-2.md) | Confirming a backup's accounts before the farms connect revives a revoked token | Mended |
| [chore-3](chore-3.md) | After a restore, a company group has its old role again, with no confirmation | Mended |
| [chore-4](chore-4.md) | A restore takes webhooks back to the backup's, and nothing says so | Mended |
| [wire-2](wire-2.md) | the Go client squeezes 2 s of samples into nanoseconds | Mended |
| [wire-3](wire-3.md) | after a bridge changes edge, a quiet Sparkplug node stays unknown | Mended |
| [wire-4](wire-4.md) | a Sparkplug device that is born before an import stays dropped, or feeds another turbine | Mended |
| [wire-5](wire-5.md) | An edge with a full disk acknowledges samples under an old catalogue, and they are never judged | Mended |
| [wire-9](wire-9.md) | a Sparkplug death counts from its arrival, so a dead device's record is complete | Mended |
| [left-202](left-202.md) | If HQ is put back from a disk image, and a set of sensors grows before the farm connects, the new sensor gets a lost one's samples | Mended |
| [caveat-15](caveat-15.md) | A restore stops the rules that were added after the backup, and their text is lost | Mended |
| [caveat-12](caveat-12.md) | If late samples come after the log has dropped the rest of their ten minutes, the trend has only the larger part | Mended |
| [backlog-7](backlog-7.md) | while an overloaded farm catches up, a revision gives `seal_mismatch` | Mended |
| [early-final](early-final.md) | a mismatch is called final, and then judged again | Mended |
| [needless-rebuilt](needless-rebuilt.md) | a complete record's seal is `rebuilt`, though nothing was lost | Mended |
| [seed-71850377](seed-71850377.md) | a revision has moved samples at neither of their times | Mended |
| [slow-backlog](slow-backlog.md) | an alert says that an hour of its input did not come, though it all did | Mended |
| [seed-71850036](seed-71850036.md) | a gateway's outage is listed as `not_dated` | Mended |
| [seed-93000311](seed-93000311.md) | a dead gateway's silence was listed as `not_dated` | Mended |
| [caveat-29](caveat-29.md) | After 21,000 alerts on a turbine, its earlier backlog raises none | Mended |
| [trace-8](trace-8.md) | `verify` failed an untouched export of a true alert | Mended |
| [office-14](office-14.md) | `verify` doubted an untouched export's rule, and the export listed other farms' turbines | Mended |
| [trace-11](trace-11.md) | a farm and headquarters disagreed for good on which alerts were shelved | Mended |
| [office-15](office-15.md) | the first acknowledgement was lost | Mended |
| [caveat-8](caveat-8.md) | A dead gateway with no heartbeat or will leaves its switches unmarked | Mended |
| [inlet-12](inlet-12.md) | after `Resume`, the Go client states a switch's old value as sure | Mended |
| [left-305](left-305.md) | An unreadable MQTT message leaves an old value in a complete record | Mended |
| [inlet-10](inlet-10.md) | a will with a time raises its alert at the connection's start, and none at the death | Mended |
| [caveat-10](caveat-10.md) | Two field clocks that differ can hide a gated alert, unmarked | Mended |
| [trace-10](trace-10.md) | Coverage says that no data arrives from a turbine with a slow clock | Mended |
| [seed-71850479](seed-71850479.md) | part of a backlog follows a later step of its clock | Mended |
| [seed-71990043](seed-71990043.md) | Samples near a clock's step are misdated, or their two runs aren't declared | Mended |
| [seed-71850334](seed-71850334.md) | records don't wait for a step back that only a parted edge sees | Mended |
| [seed-71850857](seed-71850857.md) | an edge that gets a turbine back doubts a clock that was corrected meanwhile | Mended |
| [seed-71850813](seed-71850813.md) | live samples move by 10 ms when an edge joins | Mended |
| [caveat-25](caveat-25.md) | with the sheet's default, a steady OPC UA value is silent | Mended |
| [caveat-24](caveat-24.md) | an import that adds a node loses a moment of the others | Mended |
| [strain-7](strain-7.md) | with no quorum, each new alert copies all the pending ones | Mended |
| [K69](K69.md) | alerts are late under several faults at once | Mended |
| [load-5](load-5.md) | a returning edge took eight times its memory, and its alerts were late | Mended |
| [caveat-16](caveat-16.md) | an expired key that was replaced twice renewed | Mended |
| [caveat-13](caveat-13.md) | a false drop in a total of totals, and a false clear in a short window | Mended |
| [left-206](left-206.md) | in a group, a second sensor's same alarm code doesn't ring after a gap | Mended |
| [pilot-6](pilot-6.md) | a try on verdicts drops a fault whose snapshot can't show the hold | Mended |
| [pilot-10](pilot-10.md) | replay takes an export's turbines for the whole farm | Mended |
| [screen-10](screen-10.md) | a try on last month says 0 alerts where there is too little to judge | Mended |
| [screen-11](screen-11.md) | a try on last month miscounts two-sided limits and groups | Mended |
| [office-11](office-11.md) | a file or a program starts a rule that alerts everywhere, with no question | Mended |
| [pilot-15](pilot-15.md) | the checker advises a rate's number in another unit | Mended |
| [screen-23](screen-23.md) | a farm that no rule covers shows as watched | Mended |
| [judge-10](judge-10.md) | an alert on trends doesn't name the input that it lacked | Mended |
| [judge-12](judge-12.md) | a value on trends alerts when it is only at its limit | Mended |
| [caveat-11](caveat-11.md) | a rule on trends doesn't judge input that comes over a day late | Mended |
| [caveat-27](caveat-27.md) | the causes of an alert on trends are in neither its snapshot nor its export | Mended |
| [anew-2](anew-2.md) | a stall of an OPC UA server's answers loses alerts | Mended |
| [anew-3](anew-3.md) | After a sensor gets a new id, a corrected import of its trends is averaged with the wrong one in longer steps, and `--remove` brings the wrong one back | Mended |
| [anew-4](anew-4.md) | a title with UTC in it silently overrides `--zone` | Mended |
| [anew-6](anew-6.md) | Once a gateway name has sent an OPC Classic quality, its 0 is bad for good | Mended |
| [anew-7](anew-7.md) | a Modbus register that keeps requests waiting holds up its block | Mended |
| [witness-5](witness-5.md) | One edge that keeps failing holds back records whose samples are acknowledged | Mended |
| [chore-5](chore-5.md) | A restored HQ deletes snapshots by the backup's retention and holds, a minute after its start | Mended |
| [chore-7](chore-7.md) | After a restore, an edge that was replaced since the backup shows as revoked, and can be replaced with no check | Mended |
| [chore-8](chore-8.md) | a rename by `rules apply --prune` left the rule's webhook quiet | Mended |
| [wire-13](wire-13.md) | a new QoS 2 change is taken for a resend of an old one, and lost | Mended |
| [wire-14](wire-14.md) | removing a component's last sensor stops a Go gateway's other components | Mended |
| [wire-15](wire-15.md) | An export for one maker has other farms' models and power curves | Mended |
| [wire-16](wire-16.md) | A withdrawn alert's export reads as a true alert | Mended |
| [wire-17](wire-17.md) | a farm's receiver was not tried each minute | Mended |
| [witness-2b](witness-2b.md) | If an edge that is parted from the others tells headquarters of an alert's end, and never returns, headquarters keeps that end even if the farm finds the alert still active | Mended |
| [caveat-21](caveat-21.md) | `doctor` passes a lone HQ that has no backup | Mended |
| [caveat-28](caveat-28.md) | An untimed QoS 2 message counts twice if its first copy was on edges that were away | Mended |
| [left-614](left-614.md) | After an outage on a slow link, an active critical alert waits behind thousands of older ones | Mended |
| [faded-link](faded-link.md) | a small record takes over 2 s on a faded link | Mended |
| [office-19](office-19.md) | an account that was limited to a farm during headquarters' upgrade was spoilt | Mended |
| [office-17](office-17.md) | a one-farm account could not read its own turbines' offsets | Mended |
| [judge-11](judge-11.md) | a new rule that falls asleep is shown as watching nothing | Mended |
| [pilot-16](pilot-16.md) | a group's alert names sensors that its place lacks | Mended |
| [screen-26](screen-26.md) | a mended receiver's next alert waited for the retry that was due | Mended |
| [screen-28](screen-28.md) | small faults in the pages | Mended |
| [caveat-31](caveat-31.md) | Fleet's backlog counts samples that the farm doesn't have | Mended |
| [anew-8](anew-8.md) | Samples that are kept under both of a sensor's ids count twice in the trend of the import's ten minutes | Mended |
| [witness-7](witness-7.md) | windsnap's own snapshots by hand used up people's 20 | Mended |
| [chore-9](chore-9.md) | `rules export` wrote the rule of a running test alert | Mended |
| [wire-18](wire-18.md) | `more_of` with a newer farm dropped the connection | Mended |
| [wire-19](wire-19.md) | one start in 4,096 of the Go client takes an incarnation that is the farm's | Mended |
| [anew-1](anew-1.md) | a Modbus device that was silent for 15 s is never read again | Mended |
| [cause-1](cause-1.md) | a slow clock and one broken path gave a confirmed false silence | Mended |
| [cause-2](cause-2.md) | a standby that doesn't answer delays a turbine's samples by 10 s | Mended |
| [caveat-1](caveat-1.md) | input that was over 24 hours late was acknowledged, and never judged | Mended |
| [caveat-14](caveat-14.md) | a day's outage of a receiver dropped the message of an active alert | Mended |
| [caveat-17](caveat-17.md) | the turbines' password goes to any server that the layout names | Mended |
| [caveat-23](caveat-23.md) | an OPC UA node that was refused once stays unread | Mended |
| [caveat-3](caveat-3.md) | a record was complete without a sample that its gateway had declared lost | Mended |
| [caveat-5](caveat-5.md) | nobody was paged for a short fault after a restore | Mended |
| [caveat-6](caveat-6.md) | a folder's profile took the user's token, or any file | Mended |
| [caveat-9](caveat-9.md) | after an import, a batch gateway's sensor is acknowledged and dropped | Mended |
| [damaged-index](damaged-index.md) | a damaged index made an edge delete a whole file of good samples | Mended |
| [direct-6](direct-6.md) | a Modbus poll that only the standby had made was dropped | Mended |
| [engine-1](engine-1.md) | an old carry hid an acknowledged change | Mended |
| [engine-2](engine-2.md) | true alerts were withdrawn while their edges were only out of reach | Mended |
| [engine-3](engine-3.md) | with one disk full or hung, a dead edge keeps its turbines | Mended |
| [engine-4](engine-4.md) | with one broken path, a dead edge keeps its turbines | Mended |
| [engine-5](engine-5.md) | an edge that restarts on a full disk judges nothing | Mended |
| [engine-6](engine-6.md) | a hung disk looks well at HQ | Mended |
| [gate-after-gap](gate-after-gap.md) | a gate opens later than its record says | Mended |
| [inlet-11](inlet-11.md) | a live gateway that repeats old values waits behind others' backlogs | Mended |
| [inlet-2](inlet-2.md) | the standby's samples are dropped where the writer lacks those sensors | Mended |
| [inlet-3](inlet-3.md) | a hung OPC UA server's switches stay known | Mended |
| [inlet-7](inlet-7.md) | a batch gateway that names no components blinds the turbine's other switches | Mended |
| [inlet-8](inlet-8.md) | a bad status from a server's start holds for good | Mended |
| [invented-silence](invented-silence.md) | a silence is confirmed for an OPC UA sensor that was being read | Mended |
| [judge-2](judge-2.md) | an import of the catalogue took away all of a sensor's trends | Mended |
| [judge-9](judge-9.md) | an imported row hid a measured one | Mended |
| [left-104](left-104.md) | retiring an edge took the last good copy | Mended |
| [left-105](left-105.md) | a retirement left samples on one disk | Mended |
| [left-301](left-301.md) | a skipped check could hide a standing alert's `value_mismatch` | Mended |
| [left-501](left-501.md) | a feed's memory beyond a waiting frontier has no bound | Mended |
| [lone-refill](lone-refill.md) | an edge that is left alone doesn't ask its batch gateway for the past | Mended |
| [notify-3](notify-3.md) | a cut-off farm sends two messages with one id | Mended |
| [office-1](office-1.md) | one edge's bad disk silenced a cut-off farm's own receivers | Mended |
| [office-10](office-10.md) | the peers' median of directions near north points south | Mended |
| [office-12](office-12.md) | a webhook's secret path reached the log, and a farm's viewers | Mended |
| [office-13](office-13.md) | a hung provider held up alerts on live feeds | Mended |
| [office-2](office-2.md) | a revoked token read and made changes at an edge with a full disk | Mended |
| [office-3](office-3.md) | an HQ with a full disk dropped its farms, and told nobody | Mended |
| [office-5](office-5.md) | a failover of HQ paged for a link that was up | Mended |
| [office-6](office-6.md) | a farm that was taken out of the layout was paged as lost for ever | Mended |
| [office-7](office-7.md) | a leader that woke from a freeze opened a resolved incident again | Mended |
| [office-8](office-8.md) | a webhook that pages never heard the end of a shelved alert | Mended |
| [office-9](office-9.md) | one refused alert blocked all later ones to a farm's own receiver | Mended |
| [peers-1](peers-1.md) | one Modbus register costs its neighbours, or the whole turbine | Mended |
| [peers-10](peers-10.md) | each failed start leaves a session on the controller | Mended |
| [peers-11](peers-11.md) | a controller whose clock is unset misses faults | Mended |
| [peers-13](peers-13.md) | a keep-alive with an odd number ends the subscription | Mended |
| [peers-14](peers-14.md) | `prompt=consent` shut out people who may not consent | Mended |
| [peers-15](peers-15.md) | a provider that refused offline access gave no sign-in | Mended |
| [peers-16](peers-16.md) | somebody who was removed at the provider kept access for 15 minutes | Mended |
| [peers-17](peers-17.md) | one slow refresh signed a person out | Mended |
| [peers-18](peers-18.md) | two of three machines refused an idle session | Mended |
| [peers-19](peers-19.md) | too many groups were read as none | Mended |
| [peers-2](peers-2.md) | a passing refusal splits a Modbus block for good | Mended |
| [peers-20](peers-20.md) | a file with a sensor in each line loses its units and qualities | Mended |
| [peers-21](peers-21.md) | an import's rows overwrite each other | Mended |
| [peers-22](peers-22.md) | a --column that matches nothing is ignored | Mended |
| [peers-23](peers-23.md) | a file with a sensor in each line is refused at its first weekend | Mended |
| [peers-24](peers-24.md) | a file's line with its time zone is passed over | Mended |
| [peers-25](peers-25.md) | `Power (avg)` beside `Power (max)` names no sensor | Mended |
| [peers-26](peers-26.md) | a sheet's `Scale factor` is passed over | Mended |
| [peers-27](peers-27.md) | a power curve with over two decimals is refused | Mended |
| [peers-28](peers-28.md) | a node id loses one of two spaces | Mended |
| [peers-3](peers-3.md) | backups that could not be read showed as good | Mended |
| [peers-4](peers-4.md) | one 404 while pruning destroyed a kept backup | Mended |
| [peers-5](peers-5.md) | a part that was cut short spoiled every later backup | Mended |
| [peers-6](peers-6.md) | after a pager's outage, a short fault woke nobody | Mended |
| [peers-7](peers-7.md) | with `--hours`, Alertmanager resolved an active alert | Mended |
| [peers-8](peers-8.md) | one array stops a whole turbine, and browsing | Mended |
| [peers-9](peers-9.md) | requests are larger than an OPC UA server allows | Mended |
| [pilot-1](pilot-1.md) | after an edge's planned restart, Mosquitto's client never connects again | Mended |
| [pilot-12](pilot-12.md) | COMTRADE has a wrong rate if times are in milliseconds | Mended |
| [pilot-13](pilot-13.md) | the grid report can't read steady report-on-change values | Mended |
| [pilot-14](pilot-14.md) | three codes with one time make a COMTRADE file of 851 MB | Mended |
| [pilot-7](pilot-7.md) | the grid report gives an all-clear for bad samples | Mended |
| [pilot-8](pilot-8.md) | the grid report misses a phase that another snapshot has | Mended |
| [pilot-9](pilot-9.md) | the grid report takes an unbalance for a phase | Mended |
| [screen-1](screen-1.md) | the grid report takes an earlier dip for the normal voltage | Mended |
| [screen-14](screen-14.md) | a turbine with no early or late values is ranked last | Mended |
| [screen-15](screen-15.md) | an import stores placeholders | Mended |
| [screen-17](screen-17.md) | the median of directions on the Trends page passes 360 | Mended |
| [screen-18](screen-18.md) | a spectrum's strongest frequency is another turbine's, or an artefact | Mended |
| [screen-19](screen-19.md) | a peer's gap looks like the turbine's own | Mended |
| [screen-2](screen-2.md) | the grid report counts a gap into a dip's length | Mended |
| [screen-20](screen-20.md) | a stale form made a demoted person an admin again | Mended |
| [screen-21](screen-21.md) | a stale form gave a removed group its role again | Mended |
| [screen-22](screen-22.md) | a sign-out that failed left no way to end the session | Mended |
| [screen-25](screen-25.md) | an open page kept an old role | Mended |
| [screen-3](screen-3.md) | the grid report says "0 dips" of a voltage that is missing | Mended |
| [screen-4](screen-4.md) | the grid report invents trips | Mended |
| [screen-5](screen-5.md) | the grid report reads only the nearest snapshot | Mended |
| [screen-6](screen-6.md) | Change a limit saves 1,8 as 18 | Mended |
| [screen-7](screen-7.md) | Change a limit skips rules silently | Mended |
| [seed-71850116](seed-71850116.md) | a complete record gives an unchecked value as recomputed | Mended |
| [strain-1](strain-1.md) | one sensor with many small gaps delays all of a farm's alerts | Mended |
| [strain-2](strain-2.md) | a backlog is decoded whole, and an edge takes 6.8 GB | Mended |
| [strain-4](strain-4.md) | one write of a thinned backlog stops an edge's alerts | Mended |
| [strain-5](strain-5.md) | alerts and the ledger wait for the uplink's scheduler | Mended |
| [strain-6](strain-6.md) | faults that had been announced were raised again when a quorum returned | Mended |
| [trace-1](trace-1.md) | a Modbus switch keeps a wrong value if only the standby sees a pulse | Mended |
| [trace-12](trace-12.md) | an HQ machine that returned served trends without an import | Mended |
| [trace-5](trace-5.md) | a snapshot by hand was complete without a change that the farm had | Mended |
| [trace-6](trace-6.md) | a lone edge's true alert was withdrawn if that edge was away when the others returned | Mended |
| [trace-7](trace-7.md) | a shown alert vanished if its rule was put on trial | Mended |
| [trace-9](trace-9.md) | a person's clear showed as a recovery once late input moved the alert | Mended |
| [alias-races](alias-races.md) | Sparkplug values went to the wrong sensors around a birth | Mended, but for a limit |
| [lost-before-birth](lost-before-birth.md) | a Sparkplug switch kept its value until an NBIRTH, across lost messages | Mended |
| [unkept-notification](unkept-notification.md) | OPC UA samples were lost a second after they had arrived | Mended |
| [upkeep-10](upkeep-10.md) | a new HQ machine served a part of the trends as the whole | Mended |
| [upkeep-11](upkeep-11.md) | one damaged byte left a hole in the trends of every later backup | Mended |
| [upkeep-12](upkeep-12.md) | samples that a retired edge had not summed never reached the trends | Mended |
| [upkeep-13](upkeep-13.md) | after a restore, a complete revision 1 came back empty | Mended |
| [upkeep-2](upkeep-2.md) | after a restore, a saved snapshot by hand was empty for good | Mended |
| [upkeep-3](upkeep-3.md) | `fleet retire` at HQ lost the only copy of the trends | Mended |
| [upkeep-4](upkeep-4.md) | a backup or restore that was cut short in the trends passed for finished | Mended |
| [upkeep-5](upkeep-5.md) | one machine's wrong date made retention delete fresh snapshots on all | Mended |
| [upkeep-6](upkeep-6.md) | a restore revived an ended shelf, and critical alerts reached nobody | Mended |
| [upkeep-7](upkeep-7.md) | the old site came back, and its stale archive became the newest backup | Mended |
| [upkeep-8](upkeep-8.md) | after `drop-ledger`, complete records turned partial with `seal_mismatch` | Mended |
| [upkeep-9](upkeep-9.md) | `drop-ledger` threw away an unsent snapshot by hand | Mended |
| [wire-1](wire-1.md) | a cut-off edge's Modbus polls replace kept samples | Mended |
| [wire-10](wire-10.md) | a cut-off edge reads by an old sheet, and its values replace the right ones | Mended |
| [wire-11](wire-11.md) | no other edge tried a receiver that the first could not reach | Mended |
| [wire-7](wire-7.md) | a pager with `--rule` goes quiet after `rules apply --prune` | Mended |
| [wire-8](wire-8.md) | slow Modbus registers fall due at once, and blind the fast ones | Mended |
| [witness-2](witness-2.md) | a parted edge cleared a true alert at headquarters | Mended |
| [witness-3](witness-3.md) | a clear at headquarters was dropped if late input had moved its alert | Mended |
| [witness-4](witness-4.md) | an alert stayed pending at headquarters if its rule went on trial | Mended |
| [witness-6](witness-6.md) | a farm that has stopped judging shows as alerting | Mended |
| [seed-6001657](seed-6001657.md) | a record lists a millisecond as silent, with nothing lost | Mended |
| [seed-71410041](seed-71410041.md) | a dead batch gateway's silence is given as `not_dated` | Mended |
| [seed-71400378](seed-71400378.md) | a birth's sample is kept twice, a minute apart | Mended |
| [seed-71400233](seed-71400233.md) | acknowledged samples cross the link again, after a snapshot by hand | Mended |
| [seed-21006040](seed-21006040.md) | a record blames a disk for samples that were never acknowledged | Mended |
| [seed-71400351](seed-71400351.md) | an alert is confirmed 40 s early, and then withdrawn | Mended |
| [direct-3](direct-3.md) | after a handover, an unchanged OPC UA value was listed as unknown | Mended |
| [direct-4](direct-4.md) | a value stayed known for 2 s after its OPC UA server had died | Mended |
| [direct-5](direct-5.md) | a takeover hid an OPC UA sensor's silence | Mended |
| [note-as-loss](note-as-loss.md) | a note on a silence had 32 days of trends summed again | Mended |
| [direct-1](direct-1.md) | an edge that was behind brought back an old OPC UA value | Mended |
| [direct-2](direct-2.md) | a cut-off edge read a value that the others read too | Mended |
| [backlog-6](backlog-6.md) | after a backlog, a record stays `not_checked` | Mended |
| [seed-71003214](seed-71003214.md) | on a starved farm, the silence of a dead gateway is `not_dated` | Mended |
| [seed-88000369](seed-88000369.md) | on a slightly slow clock, an entry that the farm held up makes a silence `not_dated` | Mended |
| [seed-71201049](seed-71201049.md) | a lone switch's alert is missed after its clock steps back an hour | Mended |
| [seed-86400016](seed-86400016.md) | a resend counted again once its fast clock had been put right | Mended |
| [seed-86410004](seed-86410004.md) | another gateway's pause hid a switch's `predated` pulse | Mended |
| [clock-8](clock-8.md) | samples that fit both sides of a step back can be put on the wrong one | Two worlds |
| [K8](K8.md) | an upgrade from 0.1.0 loses the last 40 s before the stop | Limit |
| [ops-6](ops-6.md) | beginning a farm's ledger again withdrew a true alert | Limit |
| [record-2](record-2.md) | a new snapshot by hand lacked samples that came a day late | Limit |
| [ops-12](ops-12.md) | at an HQ of two machines, a lost one can't be replaced by `join` | Limit |
| [seed-24400016](seed-24400016.md) | a record dates a blackout a second too early | Mended |
| [blackout-2](blackout-2.md) | a partial record leaves one lost sample unlisted | Mended |
| [stale-away](stale-away.md) | a gap is put down to edges that have long been back | No wrong answer |
| [blackout-1](blackout-1.md) | 191 acknowledged samples seemed lost in a blackout | No wrong answer |
| [move-1](move-1.md) | a record's last revision keeps a related stream's times from before a move | Mended |
| [seed-71200254](seed-71200254.md) | a record blames a source for samples that wait to be moved | Mended |
| [seed-83000207](seed-83000207.md) | one gateway's doubt makes another's silence `not_dated` | Mended |
| [seed-71400272](seed-71400272.md) | alerts are missed after an old disk is put back | Mended |
| [seed-71400028](seed-71400028.md) | a true silence is `not_dated`, though no stamp went back | Mended |
| [time-6](time-6.md) | about 1 in 50 seeds with wrong clocks still fails | Mended |
| [backlog-3](backlog-3.md) | a backlog that the farm paced passed for a slow clock | Mended |
| [spare-padding](spare-padding.md) | a spare connection sent padding for ever | Mended |
| [restore-late](restore-late.md) | a restore lost what the farms still had, and left a record complete without it | Mended |
| [safe-3](safe-3.md) | a restore revived a revoked token | Mended |
| [manual-5](manual-5.md) | an empty HQ shows a farm's earlier alerts under a new rule | Mended |
| [backlog-4](backlog-4.md) | a backlog at QoS 0 can lie unread for seconds | Mended |
| [value-4](value-4.md) | a blackout is given as the silence of a value under a will | Mended |
| [clock-10](clock-10.md) | a field clock's step makes a record partial with nothing lost | Two worlds |
| [time-5](time-5.md) | a fast clock behind an equal delay passed for a right one | Two worlds |
| [K17](K17.md) | a revision gives an untrue `cause_missing` | Two worlds |
| [hist-1](hist-1.md) | a backlog from before an import is acknowledged, and never judged or saved | Mended |
| [seed-71100379](seed-71100379.md) | a clock that steps back is never corrected, if each flush comes newest first | Mended |
| [seed-71003208](seed-71003208.md) | a source stays silent in a record while its backlog waits for its dates | Mended |
| [seed-62100330](seed-62100330.md) | a record awaits samples that nobody has sent | Mended |
| [K28](K28.md) | with no quorum, an alert stays active while some of its input is out of reach | Two worlds |
| [K29](K29.md) | with two edges away, an old report-on-change value gives a false provisional alert | Two worlds |
| [K34](K34.md) | Sparkplug samples that go with a farm's power are listed as the source's silence | Two worlds |
| [K36](K36.md) | K35, K36: reasons that name two causes | Two worlds |
| [late-write](late-write.md) | one late write into a silent group gives two alerts for one episode | Two worlds |
| [peer-2](peer-2.md) | the Go client missed a step back of its clock in a pause | Two worlds |
| [retry-7](retry-7.md) | a late change doesn't follow a step that its gateway's periodic samples prove | Two worlds |
| [K32](K32.md) | an offset is only the least that the samples prove | Two worlds |
| [again-13](again-13.md) | a backlog that drains slowly passes for a clock that was put right | Two worlds |
| [clock-2](clock-2.md) | on a fast clock, a short delay swaps two changes | Two worlds |
| [clock-3](clock-3.md) | one stray future time shifts a delayed gateway's sensor for good | Two worlds |
| [hist-2](hist-2.md) | on a fast clock, a change that is overtaken by the next is dated after it | Two worlds |
| [K25](K25.md) | a frozen edge counted what it read on waking as heard then, and a silence was missed | Two worlds |
| [shown-9](shown-9.md) | with a slow clock, an alert loses its shelf as it clears | Two worlds |
| [time-4](time-4.md) | a new rule misses a fault on a clock that is a little slow | Two worlds |
| [K82](K82.md) | no outside program had ever read a COMTRADE export | No wrong answer |
| [check-33](check-33.md) | a step after a highest turns a quiet sensor into an alert | No wrong answer |
| [conn-9](conn-9.md) | a mail that the server has taken is sent again and again | No wrong answer |
| [K9](K9.md) | three seeds give a confirmed alert a wrong end, standing or value | No wrong answer |
| [K87](K87.md) | K87, K88, K92, K102: four checks that did not match the promises | No wrong answer |
| [load-7](load-7.md) | ten one-hour look-backs, added at once, delayed unrelated alerts | No wrong answer |
| [record-3](record-3.md) | a slow sensor's alert, raised again after a clear or an edit, has no cause in its record | No wrong answer |
| [again-14](again-14.md) | an alert is provisional for a minute, for a jump that is not its own | No wrong answer |
| [K84](K84.md) | K84 and K86: the simulation excused any withdrawal or revision on a field switch or a wrong clock | No wrong answer |
| [alert-2](alert-2.md) | a confirmed alert is cleared in mid-episode for want of its look-back | Mended |
| [final-3](final-3.md) | a confirmed silence is withdrawn, and raised again, when its backlog comes | Mended |
| [import-1](import-1.md) | adding a turbine crashes every edge of its farm, and again at every start | Mended |
| [K26](K26.md) | a confirmed `silent` alert is withdrawn when an edge that heard the gateway returns | Mended |
| [K56](K56.md) | with no quorum, a gateway's silence was held back, and had no record in time | Mended |
| [keep-7](keep-7.md) | a short blackout makes a quiet node silent from up to 20 s before it | Mended |
| [peer-10](peer-10.md) | a small step forward of a Go gateway's clock is listed as its source's silence | Mended |
| [return-1](return-1.md) | an episode that was shown rings again, as an edge or its samples return | Mended |
| [seed-5394](seed-5394.md) | an invented alert is confirmed, and then withdrawn, as lost input comes back in pieces | Mended |
| [seed-242017](seed-242017.md) | one silence gives two confirmed alerts | Mended |
| [seed-23005100](seed-23005100.md) | a sample just outside a window is taken for one that was lost inside it | Mended |
| [change-7](change-7.md) | complete revisions showed changes that were never sent | Mended |
| [check-4](check-4.md) | across an import that changes a rate, records list gaps that never were | Mended |
| [copies-5](copies-5.md) | the standby's good copy was never read | Mended |
| [jitter](jitter.md) | times that vary by 30% of a step make records partial, and hide losses | Mended |
| [K19](K19.md) | a short gap in one of several Sparkplug devices of a kind was not listed | Mended |
| [peer-4](peer-4.md) | a Go gateway's restart made an earlier record partial | Mended |
| [record-5](record-5.md) | a farm of one edge with a new disk blamed the source, and never sent what it had | Mended |
| [relive-2](relive-2.md) | after an import lowers a rate, a record lists a silence between two samples that follow each other | Mended |
| [relive-3](relive-3.md) | a sensor that a raised count has added is called silent before it was added | Mended |
| [seed-43000251](seed-43000251.md) | a silence is missed across a lost disk and a blackout | Mended |
| [third-2](third-2.md) | a cut-off edge turns a restart into silence | Mended |
| [two-edges-down](two-edges-down.md) | with two edges down, no alert on a report-on-change sensor ended | Mended |
| [admin-1](admin-1.md) | the advice for a lone machine's damaged log left it down | Mended |
| [admin-2](admin-2.md) | `doctor` failed for good after a machine's address had changed | Mended |
| [admin-3](admin-3.md) | a headquarters whose disk was full did not come back from a restart | Mended |
| [admin-4](admin-4.md) | no farm could connect to a headquarters machine's second address | Mended |
| [admin-5](admin-5.md) | a backup from a machine that was behind lacked saved snapshots, and exited 0 | Mended |
| [admin-6](admin-6.md) | retention freed nothing on a headquarters that was full | Mended |
| [again-3](again-3.md) | respelling a turbine's name blinds its switches | Mended |
| [again-6](again-6.md) | a replaced tag goes on blinding its switch | Mended |
| [again-11](again-11.md) | a will that a goodbye has cancelled blinds its switch | Mended |
| [alert-1](alert-1.md) | an alert that is active again stays cleared for every listener | Mended |
| [alert-3](alert-3.md) | clearing a warning also clears the critical alert before it | Mended |
| [alert-4](alert-4.md) | one refused recipient stops all mail | Mended |
| [alert-5](alert-5.md) | one closing of `only while` blinds `take highest` with `below` for a minute | Mended |
| [alert-6](alert-6.md) | `replay` lets a report-on-change value go stale | Mended |
| [alert-7](alert-7.md) | `alerts watch` garbles the alerts of its failover | Mended |
| [alert-8](alert-8.md) | a confirmed alert becomes provisional again | Mended |
| [alert-9](alert-9.md) | on slow disks, headquarters showed a cleared alert as active again | Mended |
| [alert-10](alert-10.md) | a hang-up during doctor's test left its rule for good | Mended |
| [api-1](api-1.md) | one viewer's downloads run headquarters out of memory | Mended |
| [api-2](api-2.md) | two read requests stop a machine's live feed | Mended |
| [api-3](api-3.md) | a change that the client gave up on is carried out over a later one | Mended |
| [api-4](api-4.md) | unknown parameters are ignored | Mended |
| [api-5](api-5.md) | a sign-in link that works once gives a session at each machine | Mended |
| [api-6](api-6.md) | a download hangs for ever if its machine freezes | Mended |
| [api-7](api-7.md) | a steady reader of a long download is cut off | Mended |
| [api-8](api-8.md) | a cut-off edge says 404 for what it has not heard of | Mended |
| [api-9](api-9.md) | `verify` passes an added Parquet file in a subfolder | Mended |
| [api-10](api-10.md) | an account's 21st sign-in ends its oldest session | Mended |
| [audit-1](audit-1.md) | the audit called a true alert invented | Mended |
| [carried-pulse](carried-pulse.md) | a carry dropped the last of two pulses with one time | Mended |
| [change-1](change-1.md) | one edge's restart or pause loses an acknowledged change for good | Mended |
| [change-2](change-2.md) | a change that was lost with its disks left the old value good | Mended |
| [change-3](change-3.md) | a change that the edge refuses leaves the old value good | Mended |
| [change-4](change-4.md) | the Go client restates a value after a change that it knows to be lost | Mended |
| [change-6](change-6.md) | a gap in Sparkplug's `seq` after a message of history is not listed | Mended |
| [change-8](change-8.md) | a woken edge dates an old will "now" | Mended |
| [check-1](check-1.md) | after a restore, a sensor that was added to a set took over a lost member's samples | Mended |
| [check-3](check-3.md) | `join --replace` took an edge that had the only copy, if its farm could not be asked | Mended |
| [check-11](check-11.md) | after a stall, a will lost to its own connection's untimed value | Mended |
| [check-13](check-13.md) | a refusal outranked a good change with the same time | Mended |
| [check-14](check-14.md) | a change just after its clock was put right landed before the last one | Mended |
| [check-15](check-15.md) | a quiet Sparkplug node is asked for its birth only at its next packet | Mended |
| [check-16](check-16.md) | a fast clock that is set back part of the way gets its old offset again | Mended |
| [check-17](check-17.md) | a fast clock's birth that a woken edge reads late makes a connected node unknown for good | Mended |
| [check-18](check-18.md) | in the Go client, a step of the clock makes a polled report-on-change value unknown | Mended |
| [check-21](check-21.md) | the first fix of core-2 blinded rules with two merges | Mended |
| [check-22](check-22.md) | after the upgrade, a rule that 0.2.0 misread is shown with the right meaning, and runs with the wrong one | Mended |
| [check-23](check-23.md) | during HQ's rolling upgrade, mail to several recipients waited for the leader's turn | Mended |
| [check-26](check-26.md) | mail to many recipients is late on a server that limits connections | Mended |
| [check-27](check-27.md) | the new command can't acknowledge or clear at a machine of 0.2.0 | Mended |
| [check-28](check-28.md) | `if it is on #30 min` still waits 30 minutes | Mended |
| [check-29](check-29.md) | a recipient for whom the mail server is slow delays the others by 10 s | Mended |
| [check-31](check-31.md) | during an upgrade, renaming a rule takes it off a farm that is still on 0.2.0 | Mended |
| [check-32](check-32.md) | core-4 remains when a sensor's interval equals the window | Mended |
| [check-34](check-34.md) | `replay` misread two recordings | Mended |
| [ci-doctor](ci-doctor.md) | `doctor` stops a service that is just starting | Mended |
| [ci-join](ci-join.md) | tests of joining took "try another machine" for an answer | Mended |
| [ci-ports](ci-ports.md) | tests of the MQTT and line protocol servers failed when their process stood still | Mended |
| [ci-ready](ci-ready.md) | a new edge said that it was ready before it had a vote | Mended |
| [clock-1](clock-1.md) | in the Go client, a 20 ms correction and one old value shift a turbine by an hour | Mended |
| [clock-4](clock-4.md) | samples dated 1970 are acknowledged and dropped, even with an admin's offset | Mended |
| [clock-5](clock-5.md) | an admin's offset skips samples that were sent after it | Mended |
| [clock-6](clock-6.md) | beginning a farm's ledger again dropped admins' offsets | Mended |
| [conn-1](conn-1.md) | a comment that begins with a number becomes part of the rule | Mended |
| [conn-3](conn-3.md) | `except farm 1 feeder 2 turbine 5` leaves out the whole feeder | Mended |
| [conn-4](conn-4.md) | a will is undone by its gateway's last message if that clock is 50 ms fast | Mended |
| [conn-6](conn-6.md) | a gap in Sparkplug's `seq` is dated by arrival | Mended |
| [conn-7](conn-7.md) | a birth that a woken edge reads late makes a connected node unknown for good | Mended |
| [conn-8](conn-8.md) | a clock that is set twice gets its old, huge offset back | Mended |
| [conn-10](conn-10.md) | a sensor whose tag is `TS` or `Quality` is acknowledged and dropped | Mended |
| [conn-11](conn-11.md) | `replay` misreads five ordinary recordings, and says nothing | Mended |
| [conn-12](conn-12.md) | each complete revision sends `snapshot_saved` with the same id and other bytes | Mended |
| [conn-13](conn-13.md) | four small writes with one wild time make an edge eat all memory | Mended |
| [conn-14](conn-14.md) | a sensor that was added while its gateway was connected is not recalled | Mended |
| [conn-15](conn-15.md) | the Go client ignores an import that makes a sensor report on change | Mended |
| [conn-16](conn-16.md) | a restarted gateway's first, old-dated change makes the farm blame the source for lost disks | Mended |
| [conn-17](conn-17.md) | after a gap, exports lose a report-on-change value until its next change | Mended |
| [conn-18](conn-18.md) | one `nan` drops every other sensor in its line or record | Mended |
| [copies-1](copies-1.md) | a lost disk's samples were not all copied again | Mended |
| [copies-2](copies-2.md) | `fleet retire` took the only copy while a replacement was filling | Mended |
| [copies-3](copies-3.md) | retiring a farm's first edge lost what it had taken alone | Mended |
| [copies-4](copies-4.md) | two `fleet retire` commands at once both passed the guard | Mended |
| [copies-6](copies-6.md) | `fleet retire` took the only HQ machine that had the samples | Mended |
| [copies-7](copies-7.md) | `wipe` deleted a hand-made HQ's archive with no `--lose-data` | Mended |
| [copies-8](copies-8.md) | `join --replace` cost HQ its quorum | Mended |
| [copies-9](copies-9.md) | a full outbox dropped an alert's causes, and kept a snapshot by hand | Mended |
| [core-1](core-1.md) | a sector such as `between -30 and 30` doesn't wrap, and is not questioned | Mended |
| [core-2](core-2.md) | a farm's highest rings when one gateway pauses, if an earlier step merged each turbine's sensors | Mended |
| [core-3](core-3.md) | a report-on-change sensor blinds a group's `stuck` test, and keeps a passed fault's alert active | Mended |
| [core-4](core-4.md) | a rolling step forgets values that are in force | Mended |
| [core-5](core-5.md) | `for` on a report-on-change sensor is looked at only on whole seconds | Mended |
| [core-7](core-7.md) | late input that moves a cleared alert also ends later alerts that nobody cleared | Mended |
| [core-8](core-8.md) | an alert says that input did not come, after it has | Mended |
| [core-9](core-9.md) | a partial record skips a number between neighbouring samples | Mended |
| [damaged-notices](damaged-notices.md) | an edge's file of pending alerts had no checksum | Mended |
| [demo-1](demo-1.md) | the demo never starts | Mended |
| [doctor-early](doctor-early.md) | `doctor` failed a sound machine just after its start, and for a week after a restore | Mended |
| [doubt-not-late](doubt-not-late.md) | a doubt that a carry logs is not listed as late | Mended |
| [feed-1](feed-1.md) | a restarted edge's feed shows an alert as pending, after it had its snapshot id | Mended |
| [final-1](final-1.md) | a visit to another edge made a will miss | Mended |
| [frozen-farm](frozen-farm.md) | a frozen farm's silence is put on the source | Mended |
| [fuzz-1372](fuzz-1372.md) | two confirmed alerts stand for one episode | Mended |
| [hist-3](hist-3.md) | a change in a fast clock's backlog loses its offset | Mended |
| [hist-4](hist-4.md) | an edit of a rule's message and an import, with the link down, clear its active alerts | Mended |
| [hist-5](hist-5.md) | a switch that an import has just added outlives its gateway | Mended |
| [import-2](import-2.md) | after a turbine moves to a new feeder, a record is complete with no samples | Mended |
| [import-4](import-4.md) | late input is judged by the new layout | Mended |
| [import-6](import-6.md) | an import silently changes what running rules mean | Mended |
| [import-7](import-7.md) | reordering a set's tags gives each sensor another's value | Mended |
| [import-8](import-8.md) | an import that changes nothing in a rule clears its latched alerts | Mended |
| [import-9](import-9.md) | an alert stays active for ever once its feeder or turbine is gone | Mended |
| [import-10](import-10.md) | growing a set raises `silent` alerts from before the sensor existed | Mended |
| [import-11](import-11.md) | a cut-off edge's alert is kept under its rule's next version | Mended |
| [import-refused-text](import-refused-text.md) | an import was said to break a rule whose text this release refuses anyway | Mended |
| [input-1](input-1.md) | many samples with one time stall an edge | Mended |
| [input-2](input-2.md) | Sparkplug data that a bridge queued during a failover is thrown away | Mended |
| [input-3](input-3.md) | one open quote loses the rest of a write | Mended |
| [input-4](input-4.md) | a JSON time or turbine that is not at the record's top is passed over | Mended |
| [input-5](input-5.md) | a backlog whose samples are over 3 s apart is never acknowledged | Mended |
| [input-6](input-6.md) | the batch server hangs up on an unknown message type | Mended |
| [K10](K10.md) | `flood` reported 52 alerts as not raised | Mended |
| [K13](K13.md) | a backlog stays misdated if its fast clock is put right at once | Mended |
| [K14](K14.md) | an earlier alert whose samples are lost takes a confirmed one into its episode | Mended |
| [K15](K15.md) | an unacknowledged batch that a restart found could stay on one disk | Mended |
| [K16](K16.md) | an edge forgot entries that had found no second disk | Mended |
| [K23](K23.md) | an untimed sample that is read on waking is dated then | Mended |
| [K24](K24.md) | a silence is missed while no edge hears anybody | Mended |
| [K33](K33.md) | a piece could leave before its samples had a second disk | Mended |
| [K37](K37.md) | with two edges dead, Fleet says that the link is down | Mended |
| [K38](K38.md) | if only some sensors of a kind stopped, the fleet counted them for up to 25 s | Mended |
| [K39](K39.md) | an alert that its farm had forgotten stayed active at HQ | Mended |
| [value-3](value-3.md) | a first record is complete without a late change that its farm, or another, has yet to send | Mended |
| [K4](K4.md) | damage to the last commit before a stop was taken for a torn write | Mended |
| [hq-image-1](hq-image-1.md) | an alert never gets its record, once HQ has been put back from a disk image | Mended |
| [K40](K40.md) | after edges return, an alert stays provisional for minutes, or active for good | Mended |
| [K41](K41.md) | an alarm code that first shows after a long gap doesn't ring in an open episode | Mended |
| [K47](K47.md) | a full disk could end the HQ process | Mended |
| [K53](K53.md) | a crash between a change and its audit entry lost the entry | Mended |
| [K54](K54.md) | a restore undoes later removals of people and tokens | Mended |
| [K68](K68.md) | a `silent` alert is 1 s late when an edge is paused for 2 s | Mended |
| [K77](K77.md) | the story of triggering streams failed when the link did well | Mended |
| [K80](K80.md) | the tests of real clusters fail on starved cores | Mended |
| [K126](K126.md) | the test of a feed's failover hangs now and then | Mended |
| [K127](K127.md) | on a 20 kbit/s link, an alert's record came late behind snapshots by hand | Mended |
| [K128](K128.md) | a false `silent` alert is confirmed as parted edges come back | Mended |
| [keep-1](keep-1.md) | after a blackout, a quiet Sparkplug node's value counts as known through the dark time | Mended |
| [keep-2](keep-2.md) | a goodbye at a cut-off edge leaves its switch unknown for good | Mended |
| [keep-4](keep-4.md) | a change that a cut-off edge takes just before it dies holds for ever | Mended |
| [keep-5](keep-5.md) | a ping that is read on waking shows a node alive until then | Mended |
| [last-1](last-1.md) | an MQTT goodbye makes a doubted value good again | Mended |
| [last-2](last-2.md) | a carry loops for ever, and rules stop | Mended |
| [last-3](last-3.md) | after two kills of an edge, a Sparkplug switch is unknown from too early | Mended |
| [ledger-1](ledger-1.md) | an import that added a second sensor blinded the first | Mended |
| [link-1](link-1.md) | a slow link stayed full of the farm's own handshakes | Mended |
| [link-2](link-2.md) | a leader with no route cut off its whole farm | Mended |
| [link-3](link-3.md) | notes on a storm broke every connection | Mended |
| [link-4](link-4.md) | a large piece never crossed | Mended |
| [link-5](link-5.md) | triggering streams missed their deadline, though they fitted | Mended |
| [link-6](link-6.md) | after a lost route, the farm waited up to 20 s to dial | Mended |
| [load-1](load-1.md) | sealing a storm stalled unrelated alerts | Mended |
| [load-2](load-2.md) | a storm of comparisons had no records at 5 minutes, and then partial ones | Mended |
| [backlog-1](backlog-1.md) | a farm never caught up after all its gateways were cut off | Mended |
| [load-3](load-3.md) | a farm stayed down after a short lack of processor time | Mended |
| [load-4](load-4.md) | an edge that took over delayed its own turbines' alerts | Mended |
| [load-6](load-6.md) | with several gateways a turbine, a failed edge's load landed on one neighbour | Mended |
| [manual-1](manual-1.md) | after HQ's clock has been ahead, a partial record is not revised | Mended |
| [manual-3](manual-3.md) | after a rolling upgrade from 0.1.0, HQ's machines had the same pieces under different keys | Mended |
| [manual-4](manual-4.md) | after the upgrade from 0.1.0, coverage blamed a disk budget | Mended |
| [open-gap-blocks-retire](open-gap-blocks-retire.md) | one dead sensor kept `fleet retire` from working | Mended |
| [ops-1](ops-1.md) | one start with the date ahead locked HQ out | Mended |
| [ops-2](ops-2.md) | after a restore was cut short, HQ started empty, and swallowed the farms' snapshots | Mended |
| [ops-3](ops-3.md) | an early disk image made the first machine found a second HQ or farm | Mended |
| [ops-4](ops-4.md) | a restore that was made again on another machine left an empty HQ | Mended |
| [ops-5](ops-5.md) | after a restore, the others never found a machine that had a new address | Mended |
| [ops-7](ops-7.md) | a signed-out session worked again when the quorum returned | Mended |
| [ops-8](ops-8.md) | a full HQ refused the retention that would have made room | Mended |
| [ops-9](ops-9.md) | retention deleted reviews, which are kept for ever | Mended |
| [ops-10](ops-10.md) | in HQ's rolling upgrade, an old machine stripped every webhook's format and filters | Mended |
| [ops-11](ops-11.md) | a farm never started if its first edge was joined twice | Mended |
| [ops-13](ops-13.md) | after its clocks had been ahead, a farm missed alerts for as long as they were | Mended |
| [ops-14](ops-14.md) | after HQ's clock had been ahead, farms ignored its requests for their share of snapshots | Mended |
| [outlet-1](outlet-1.md) | clearing a `changes` alert by hand invented another | Mended |
| [outlet-2](outlet-2.md) | `replay` over an export took turbines for the wrong model | Mended |
| [outlet-3](outlet-3.md) | a shelf dropped an announced alert's `snapshot_saved` | Mended |
| [outlet-5](outlet-5.md) | the command line read `30 mins` as 30 milliseconds | Mended |
| [outlet-7](outlet-7.md) | commands kept quiet about a lost link, and about a withdrawn alert | Mended |
| [page-1](page-1.md) | a flood is cut at the list's first 200 alerts, and shown as whole | Mended |
| [page-2](page-2.md) | Fahrenheit limits become Celsius with no question | Mended |
| [page-3](page-3.md) | a snapshot by hand saves a later window than its dialog shows | Mended |
| [page-4](page-4.md) | Get more saves less than it says | Mended |
| [page-5](page-5.md) | notes are dropped, or shown as someone else's | Mended |
| [page-6](page-6.md) | Fleet shows an empty backlog that it can't know | Mended |
| [page-7](page-7.md) | "true on N turbines right now" ignores a rule's window | Mended |
| [page-8](page-8.md) | three false all-clears | Mended |
| [page-9](page-9.md) | drafts are lost between two tabs | Mended |
| [page-10](page-10.md) | Copy link copies another view | Mended |
| [page-11](page-11.md) | advice that can't be followed | Mended |
| [peer-1](peer-1.md) | `drops over 500` rang on a rise | Mended |
| [peer-3](peer-3.md) | `only while running` went by an oil pump | Mended |
| [peer-5](peer-5.md) | one mail that is slow or refused holds up all later ones for a day | Mended |
| [peer-6](peer-6.md) | `replay` misread four kinds of recording | Mended |
| [peer-7](peer-7.md) | a false alert that was raised during a refill stood for good | Mended |
| [peer-8](peer-8.md) | the mean of a yaw error of -3 was 357, with no question | Mended |
| [peer-9](peer-9.md) | a polled switch made records partial | Mended |
| [peer-11](peer-11.md) | a limit with no unit before one in MW was not questioned | Mended |
| [power-1](power-1.md) | a power cut soon after `init` or `join` left the profile empty | Mended |
| [power-2](power-2.md) | after a power cut, the settings of a machine that had just joined were gone | Mended |
| [recheck-1](recheck-1.md) | after a computer had slept, its page refused every sign-in | Mended |
| [recheck-2](recheck-2.md) | `replay` took a sensor named "run time" for the clock | Mended |
| [recheck-3](recheck-3.md) | after a restore in mid-upgrade, a farm's record was checked by another farm's plan | Mended |
| [recheck-4](recheck-4.md) | the Go client took a step back of its clock one sample too early | Mended |
| [record-4](record-4.md) | after a long outage, records were partial with nothing missing | Mended |
| [record-6](record-6.md) | an alert that retention had deleted came back | Mended |
| [record-7](record-7.md) | a marker that was held for 15 minutes was given up | Mended |
| [record-8](record-8.md) | a source's own silence was relabelled `hold_full` | Mended |
| [record-10](record-10.md) | an old gap keeps an alert's value from being checked | Mended |
| [relive-1](relive-1.md) | buffered changes backdate a will | Mended |
| [relive-4](relive-4.md) | a dead sensor let true alerts be withdrawn | Mended |
| [relive-5](relive-5.md) | a will comes before a second connection's change | Mended |
| [restore-1](restore-1.md) | after a restore, a new sensor got a lost one's id | Mended |
| [restore-2](restore-2.md) | after a restore, a revocation did nothing | Mended |
| [restore-3](restore-3.md) | a backup after a disk image ruined the good one in its folder | Mended |
| [restore-4](restore-4.md) | after a restore, `join --replace` founded a second farm | Mended |
| [restore-5](restore-5.md) | a farm that was put back from a disk image gave a snapshot's id again | Mended |
| [restore-6](restore-6.md) | after a restore, doctor's test rule took a lost rule's id | Mended |
| [restore-7](restore-7.md) | after a restore, a withdrawn alert stood at HQ | Mended |
| [restore-8](restore-8.md) | `backup` on the first HQ machine ignored the others' copies | Mended |
| [restore-9](restore-9.md) | the steps for a stolen HQ disk left every farm unable to start | Mended |
| [retry-4](retry-4.md) | one write across a fast clock's step back moves the past | Mended |
| [retry-5](retry-5.md) | the first change after a fast clock is put right is provisional for a minute | Mended |
| [seed-213050](seed-213050.md) | one silence gives two confirmed alerts | Mended |
| [seed-241126](seed-241126.md) | a record stays `seal_mismatch`, though headquarters has every sample | Mended |
| [seed-1200037](seed-1200037.md) | a sensor is called silent at a window's end, and lost nothing | Mended |
| [seed-1800017](seed-1800017.md) | 2 s of a backlog that was dated again cross the link twice | Mended |
| [seed-23005360](seed-23005360.md) | a steady loss of a third of a sensor's samples is listed wrongly, or not at all | Mended |
| [seed-31001230](seed-31001230.md) | a record waits for good for a late change | Mended |
| [seed-32000518](seed-32000518.md) | acknowledged samples cross the link again | Mended |
| [seed-32000585](seed-32000585.md) | a record says `farm_down` untruly | Mended |
| [seed-41000428](seed-41000428.md) | a switch's alert ends early across a reboot | Mended |
| [seed-57000098](seed-57000098.md) | a switch's alert seemed to end 5 s early | Mended |
| [seed-71000283](seed-71000283.md) | a switch's alert ends early when its fast clock is put right in an outage | Mended |
| [seed-71004249](seed-71004249.md) | a gate stays shut for up to a second after its gateway's pause | Mended |
| [shown-1](shown-1.md) | `except turbine 3 farm 1` leaves out all of farm 1 | Mended |
| [shown-2](shown-2.md) | `alerts watch` misses a withdrawal during its failover | Mended |
| [shown-3](shown-3.md) | a flood is led by a withdrawn alert | Mended |
| [shown-4](shown-4.md) | a silence's page plots a temperature in seconds | Mended |
| [shown-5](shown-5.md) | headquarters gives an all-clear while a farm's alerts are still crossing | Mended |
| [shown-6](shown-6.md) | a report-on-change sensor that has gone bad is drawn as good | Mended |
| [shown-7](shown-7.md) | an alert that cleared under a shelf is announced when the quorum returns | Mended |
| [shown-8](shown-8.md) | a webhook gets an alert's `snapshot_saved` before its `alert_raised` | Mended |
| [stage-135](stage-135.md) | after a restart or a review, an alert forgets that it waits for a missing member | Mended |
| [story-1](story-1.md) | after a blackout, a Sparkplug value is unknown from too early | Mended |
| [story-2](story-2.md) | a standby of a moment vouches for an old report-on-change value | Mended |
| [story-3](story-3.md) | copies of some entries pass for proof that none is missing | Mended |
| [story-4](story-4.md) | a new ledger's first cut blames the source for a lost disk | Mended |
| [story-5](story-5.md) | a new leader drops a healthy edge for 50 ms | Mended |
| [story-6](story-6.md) | a refill on a slow path delays alerts by over a second | Mended |
| [thousands](thousands.md) | the editor offered `2 kW` for `2k` | Mended |
| [time-3](time-3.md) | a slow clock put a complete record's streams 40 s apart, with no mark | Mended |
| [time-7](time-7.md) | a complete record lacked what a reboot had lost, if it set the clock back | Mended |
| [tools-4](tools-4.md) | undoing an import brings back a switch's old value | Mended |
| [tools-5](tools-5.md) | an alert that was raised with no quorum stayed active with no id, if a new ledger lacked its rule's version | Mended |
| [tools-6](tools-6.md) | a new ledger took a saved record's derived samples away | Mended |
| [tools-8b](tools-8b.md) | the upgrade from 0.1.0 began every `for` again, and declared nothing | Mended |
| [tools-11](tools-11.md) | the upgrade from 0.1.0 rang a group's lasting alert again | Mended |
| [two-births](two-births.md) | the second of two Sparkplug births that are read on waking ends with the first | Mended |
| [uneven-holds](uneven-holds.md) | retiring an edge lost samples that an unsent snapshot wanted | Mended |
| [unlisted](unlisted.md) | a sensor that an import has added or taken out is listed as silent | Mended |
| [upgrade-1](upgrade-1.md) | a hold that was set during HQ's rolling upgrade was lost | Mended |
| [upgrade-2](upgrade-2.md) | a rule with `is` crashed a farm's edges once they were upgraded | Mended |
| [upgrade-3](upgrade-3.md) | an import before a farm's upgrade stayed half applied | Mended |
| [upgrade-4](upgrade-4.md) | one snapshot by hand stopped every record under a leader of 0.1.0 | Mended |
| [upgrade-5](upgrade-5.md) | going back to 0.1.0 at HQ was not refused | Mended |
| [upgrade-6](upgrade-6.md) | the upgrade from 0.1.0 doubled a switch's last change | Mended |
| [upgrade-7](upgrade-7.md) | the last HQ machine to be upgraded was ready before the others knew its release | Mended |
| [upgrade-8](upgrade-8.md) | a farm of 0.3.0 that connected late misread a rule with a new step | Mended |
| [upgrade-9](upgrade-9.md) | a farm of 0.3.0 that had a saved record could not connect to an upgraded HQ | Mended |
| [vouch-again](vouch-again.md) | a connection that outlasts its edge's absence makes any doubted value good again | Mended |
| [limit-1](limit-1.md) | a value at its limit counted as beyond it | Mended |
| [file-1](file-1.md) | NaN spoilt the bounds in a Parquet file, so readers skipped rows | Mended |
| [file-2](file-2.md) | `replay` misread dates with no marks, numbers of days, and a heading's zone | Mended |
| [K7](K7.md) | after a restore, a webhook's message that was neither delivered nor in the backup is lost | Mended |
| [manual-2](manual-2.md) | an HQ whose disk stays full comes back from one restart only | Mended |
| [import-3](import-3.md) | making a sensor `on change` turns a record with lost samples into a complete one | Mended |
| [import-5](import-5.md) | another farm's share of a waiting snapshot is dropped for good | Mended |
| [record-1](record-1.md) | a late sensor's backlog erased saved samples | Mended |
| [record-9](record-9.md) | a farm showed an old revision for good | Mended |
| [tools-3](tools-3.md) | a new ledger gave a saved alert a second snapshot id | Mended |
| [tools-7](tools-7.md) | after a restore, records waited for samples that the farm's log had | Mended |
| [tools-10](tools-10.md) | after a restore, alerts of a lost version of their rule had empty records | Mended |
| [safe-1](safe-1.md) | a backup to an address went to a local folder | Mended |
| [safe-2](safe-2.md) | anyone could read a backup's secrets | Mended |
| [file-3](file-3.md) | `replay` judged samples that were marked bad | Mended |
| [safe-4](safe-4.md) | browsers were told to trust an authority that can sign for any site | Mended |
| [safe-5](safe-5.md) | an export had private notes, and every farm's layout | Mended |
| [safe-6](safe-6.md) | a program that was told of an alert was not told of its withdrawal | Mended |
| [notify-1](notify-1.md) | a receiver that took no messages showed only in the log | Mended |
| [notify-2](notify-2.md) | mail never reached a strict or slow relay | Mended |
| [clock-7](clock-7.md) | a fast clock that is put right early in a backlog keeps its offset there | Mended |
| [second-1](second-1.md) | a step back inside a backlog withdrew a switch's true alerts | Mended |
| [second-2](second-2.md) | a switch with a right clock took another device's fast one | Mended |
| [K12](K12.md) | a record that is saved while a backlog is dated again has samples twice | Mended |
| [again-12](again-12.md) | a late change keeps the offset of a clock that has been put right | Mended |
| [change-5](change-5.md) | a Sparkplug node's death is ignored | Mended |
| [check-12](check-12.md) | for 2 s after a stall, a new change was put before an earlier one with the same second | Mended |
| [conn-5](conn-5.md) | a woken edge's copy of a resent change reopens a door | Mended |
| [core-6](core-6.md) | a turbine that has gone dark is never `silent`, if it has a report-on-change value | Mended |
| [final-2](final-2.md) | a held-up ping let an old will outrank the next report | Mended |
| [flush-1](flush-1.md) | a fast clock that was put right kept its offset for good, if each flush was several messages | Mended |
| [hist-6](hist-6.md) | an import that makes a gateway slower than 0.5 Hz blinds its switches | Mended |
| [K18](K18.md) | a change that a JSON or line protocol gateway drops is never noticed | Mended |
| [K31](K31.md) | after a clock steps back, an earlier change stays in force, and a hold can be broken | Mended |
| [keep-3](keep-3.md) | a will outranked the next connection's report | Mended |
| [time-1](time-1.md) | a clock that stepped back hid a fault | Mended |
| [time-2](time-2.md) | a clock that was an hour slow hid a fault from a new rule | Mended |
| [seen-1](seen-1.md) | a farm that fell silent a second time looked well | Mended |
| [seen-2](seen-2.md) | a new fault was folded into an earlier flood, with no tone | Mended |
| [seen-3](seen-3.md) | a silence's page had unbroken plots, and no word of why | Mended |
| [seen-4](seen-4.md) | a farm with no quorum said that its link was up and its rules current | Mended |
| [seen-5](seen-5.md) | a turbine with most of a rule's sensors dead counted as watched | Mended |
| [seen-6](seen-6.md) | a limit in Fahrenheit started with no question, and an offer invented a number | Mended |
| [seen-7](seen-7.md) | a change to a rule ended its alerts with no warning | Mended |
| [seen-8](seen-8.md) | a rule that could not be tried showed "0 alerts" | Mended |
| [seen-9](seen-9.md) | an OPC UA node id became two sensors | Mended |
| [seen-10](seen-10.md) | three untrue wordings | Mended |
| [small-1](small-1.md) | OPC UA's good quality was read as bad, and one controller could stop Telegraf | Mended |
| [tools-2](tools-2.md) | a switch keeps its old value across an import that left it out | Mended |
| [tools-9](tools-9.md) | after a ledger is begun again, a switch has a value that was changed on the lost disks | Mended |
| [value-1](value-1.md) | a dead OPC UA server gave a complete record of flat lines | Mended |
| [value-2](value-2.md) | changes that an OPC UA queue had dropped passed as complete | Mended |
| [clock-9](clock-9.md) | samples that were moved back to their first times were never judged | Mended |
| [seed-211396](seed-211396.md) | a call whose reply was dropped made an alert seconds late | Mended |
| [seed-71303072](seed-71303072.md) | rightly stamped samples followed a later step of their clock | Mended |
| [seed-71310081](seed-71310081.md) | one error of a clock had two offsets, and their difference was listed as a silence | Mended |
| [seed-71310088](seed-71310088.md) | a step back in a backlog was never put right, and hid an alert | Mended |
| [narrowed-1](narrowed-1.md) | a farm that a rule had left was said to run its old version | Mended |
| [ambiguous-1](ambiguous-1.md) | a rule's coverage listed a right clock as ambiguous | Mended |
| [seed-64000146](seed-64000146.md) | on slow disks, a clock that was an hour slow was never corrected | Mended |
| [seed-64000217](seed-64000217.md) | a step back of just 2 s is moved to and fro, and a confirmed alert withdrawn | Mended |
| [seed-71002008](seed-71002008.md) | a shuffled backlog across a step back had holes where nothing was lost | Mended |
| [seed-71400447](seed-71400447.md) | a clock that was put right in an outage kept its old offset, and a resend was kept twice | Mended |
| [seed-71610138](seed-71610138.md) | a right clock's first samples were moved back by its later error | Mended |
| [seed-71610158](seed-71610158.md) | a switch stayed unsure for a pause that a backlog had filled | Mended |
| [seed-71610268](seed-71610268.md) | one gateway's doubt made another's old gap `not_arrived` | Mended |
| [seed-71620030](seed-71620030.md) | after a blackout with a step back in it, an alert was confirmed and a record completed too soon | Mended |
| [seed-23500045](seed-23500045.md) | a record lists no gap where samples with no times were lost | Mended |
| [seed-71630110](seed-71630110.md) | a whole record stayed partial for good, as `not_checked` | Mended |
| [seed-71630119](seed-71630119.md) | samples moved to and fro, and crossed the link again | Mended |
| [seed-65000327](seed-65000327.md) | an alert was confirmed at a wrong time, after a step back of two flushes | Mended |
| [seed-71500029](seed-71500029.md) | a record was complete with a second run that had yet to move | Mended |
| [seed-23700004](seed-23700004.md) | a record lists no gap in a step of 164 ms at 10 Hz | Two worlds |
| [seed-66000086](seed-66000086.md) | a record is partial for an instant that was not checked | Mended |
| [seed-71800139](seed-71800139.md) | a piece has samples that were moved there while their time was in doubt | Mended |
| [seed-71800291](seed-71800291.md) | a record calls a time `as_sent` that its farm has since doubted | Mended |
| [seed-74000408](seed-74000408.md) | an edge that has lost the lead and its successor send the same samples | Mended |
| [seed-71322074](seed-71322074.md) | a span crosses the link again, in a story with a frozen edge | Mended |
| [seed-63000023](seed-63000023.md) | a blackout joins the faults of a rule that also tests silence | Mended |
| [seed-63000126](seed-63000126.md) | a gap of a source is put down to a dead edge | Mended in part |
| [seed-62004019](seed-62004019.md) | a chattering state lost its samples after a step back | Mended, but for a limit |
| [seed-63000001](seed-63000001.md) | a check faults `not_dated` after a resend behind a birth | Check replaced |
| [twin-switch](twin-switch.md) | behind two bridges, a Sparkplug switch is unknown though no message is lost | Mended, but for a limit |
| [wrench-4](wrench-4.md) | a farm with a link and no quorum took a revoked token | Mended |
| [away-read-twice](away-read-twice.md) | a test of parked data fails once in 100 | Mended |
| [brink-1](brink-1.md) | after minutes short of processors, a farm acknowledges nothing and does not recover | Mended |
| [crossed-births](crossed-births.md) | behind two undeclared bridges, a switch is unknown from its birth on | Mended |
| [engineer-1](engineer-1.md) | an import rewrote what a case said had been watched | Mended |
| [engineer-12](engineer-12.md) | a case of one feeder took in another's alerts | Mended |
| [engineer-15](engineer-15.md) | `cases export --days 0` gave 30 days | Mended |
| [engineer-2](engineer-2.md) | a case lost a turbine or sensor that an import had retired | Mended |
| [engineer-4](engineer-4.md) | the handover left out alerts that ended or arrived in the shift | Mended |
| [engineer-6](engineer-6.md) | counts included withdrawn alerts | Mended |
| [engineer-7](engineer-7.md) | a search by a sensor's new name lost its earlier alerts | Mended |
| [garbled-requests](garbled-requests.md) | an odd request from another machine stops the one that takes it | Mended |
| [look-1](look-1.md) | a farm on which no rule could ring was shown as watched | Mended |
| [look-15](look-15.md) | a farm with no quorum "would lose" it | Mended |
| [look-19](look-19.md) | the handover called an acknowledged critical alert unacknowledged | Mended |
| [look-2](look-2.md) | a note that missed its box overwrote verdicts | Mended |
| [look-20](look-20.md) | a case dropped a file and an export unsaid | Mended |
| [look-22](look-22.md) | Events did not say that its days are in UTC | Mended |
| [look-3](look-3.md) | a shelved rule was missing from what is not watched | Mended |
| [look-4](look-4.md) | a budget in the wrong unit erased every sample log | Mended |
| [look-5](look-5.md) | a double click took two alerts out of a case | Mended |
| [look-6](look-6.md) | Events showed a search that it had not run | Mended |
| [look-8](look-8.md) | working through a search skipped most of a flood | Mended |
| [look-9](look-9.md) | keys that were typed ahead were dropped | Mended |
| [lull-1](lull-1.md) | a second gateway has every rule on a switch judged again for ever | Mended |
| [outside-1](outside-1.md) | windsnap's own states come back through a bridge, and blind a sensor | Mended |
| [outside-11](outside-11.md) | a template's member that leaves its type to the definition loses its sign | Mended |
| [outside-2](outside-2.md) | a Modbus device that is slow to wake is never read | Mended |
| [outside-3](outside-3.md) | a Modbus device that needs a pause between requests gives only its first block | Mended |
| [outside-5](outside-5.md) | after a site's power cut, its broker said `online` and `ok` for good | Mended |
| [outside-7](outside-7.md) | unzip garbled the names of a case's files | Mended |
| [overtaken-flush](overtaken-flush.md) | a step far back within one flush passes for a backlog | Mended |
| [outside-9](outside-9.md) | an empty file took away all of a farm's settings | Mended |
| [plug-22](plug-22.md) | behind a busy bridge, a live retained message is dropped | Mended |
| [offset-ghost](offset-ghost.md) | an admin's offset raises and withdraws a second alert | Mended |
| [twin-order](twin-order.md) | a lagging leg's copies mark a switch `order_unknown` | Mended |
| [lane-pause](lane-pause.md) | a short pause makes a switch unknown if it is in another lane | Mended |
| [plug-24](plug-24.md) | declaring a twin makes the farm forget a Sparkplug node's birth | Mended |
| [plug-25](plug-25.md) | parked data is given up while one of its disks is only away | Mended |
| [plug-26](plug-26.md) | a step back that only heartbeats show is forgotten when the edge restarts | Mended |
| [plug-28](plug-28.md) | a dead gateway's retained sample ends its silence, if it has a time | Mended |
| [plug-31](plug-31.md) | a frozen edge dates a failure at the start of its freeze | Mended |
| [plug-33](plug-33.md) | a change that was parked holds for no time once aliases are declared fixed | Mended |
| [plug-35](plug-35.md) | a Modbus answer waits in memory behind a request that hangs | Mended |
| [rollout-1](rollout-1.md) | a change that closed a gateway's port passed its trial | Mended |
| [rollout-10](rollout-10.md) | a lone headquarters' disk image brought back a release that had been undone | Mended |
| [rollout-2](rollout-2.md) | one clash with an edge's own file dropped all of headquarters' settings | Mended |
| [rollout-3](rollout-3.md) | an upgraded edge died when its messages couldn't be written | Mended |
| [rollout-4](rollout-4.md) | on a full headquarters a case couldn't be deleted, and its files gave no room back | Mended |
| [rollout-5](rollout-5.md) | a change made after a restore dropped a farm's later settings | Mended |
| [rollout-6](rollout-6.md) | a farm went back after the upgrade was done, and nothing said so | Mended |
| [rollout-7](rollout-7.md) | a package such as 0.6.0+fix1 restarted the edges without end | Mended |
| [rollout-8](rollout-8.md) | after a failed or undone upgrade, a replaced edge didn't catch up | Mended |
| [rollout-9](rollout-9.md) | after a restore, a snapshot by hand with a gap in every sensor waited five minutes | Mended |
| [spool-1](spool-1.md) | a reader drops a message that a stuck primary has never logged | Mended |
| [steward-1](steward-1.md) | a preview of daily values fills headquarters' memory | Mended |
| [steward-2](steward-2.md) | what follows a second header is stored under the first | Mended |
| [steward-3](steward-3.md) | a stray quote swallows lines, unsaid | Mended |
| [steward-5](steward-5.md) | removing one import takes another's values | Mended |
| [steward-7](steward-7.md) | `retire` lets go of an edge that alone has read a turbine | Mended |
| [steward-9](steward-9.md) | an imported value was lost when the farm's own row arrived | Mended |
| [twin-parts](twin-parts.md) | a trend row lacks acknowledged samples of a twin | Mended |
| [unparked-unsaid](unparked-unsaid.md) | a task may go on waiting for a parked frontier that is gone | Mended |
| [wallclock-4](wallclock-4.md) | a fast field clock that is slewed right keeps its offset | Mended |
| [warden-1](warden-1.md) | a revoked admin's open request made a new admin's token | Mended |
| [warden-10](warden-10.md) | an edit that made a webhook page changed its events, and announced alerts twice | Mended |
| [warden-11](warden-11.md) | a pager that was narrowed to one farm went on paging for another | Mended |
| [warden-12](warden-12.md) | an upload had no audit entry after a crash, and ignored `Windsnap-Before` | Mended |
| [warden-16](warden-16.md) | `webhooks list` printed the secret path that it hides | Mended |
| [warden-19](warden-19.md) | of two new recipients, only the first got what waited | Mended |
| [warden-2](warden-2.md) | after a receiver's outage, alerts past the 21st were named in no message | Mended |
| [warden-3](warden-3.md) | a rule that took a removed one's name by a rename rang no webhook | Mended |
| [warden-4](warden-4.md) | a refused attachment used up the room that is kept for alerts | Mended |
| [warden-6](warden-6.md) | a pager's key that was changed outside its hours never got an unanswered alert | Mended |
| [warden-7](warden-7.md) | a huge budget turned negative | Mended |
| [warden-8](warden-8.md) | a small request to remove alerts from a case took over a gigabyte | Mended |
| [warden-9](warden-9.md) | an edit of a farm's settings sent a hidden secret to another host | Mended |
| [hinge-3](hinge-3.md) | one edge had a stopped release installed on its whole farm, and made final | Mended |
| [hinge-4](hinge-4.md) | closing a port held up upgrades, and going back | Mended |
| [prober-race](prober-race.md) | Modbus's prober read a block's state as the poller wrote it | Mended |
| [outdated-chain](outdated-chain.md) | after an import, a rewired sensor could have its old node's values | Mended |
| [spare-period](spare-period.md) | a backlog near a change of session stayed `unverified` in some reads | Mended |
| [endless-limit](endless-limit.md) | the check of promise 9 could not fail on a farm with switches | Mended |
| [seed-978000027](seed-978000027.md) | an alert just after an import stays provisional while an edge is dead | Mended |
| [seed-87750009](seed-87750009.md) | the simulation's gateway left out samples of a rounded second | Mended |
| [direct-doubt](direct-doubt.md) | an OPC UA counter was listed as unknown for 43 ms around an edge's cut-off | Mended |
| [unseen-pulse](unseen-pulse.md) | a switch stays at a pulse's value if a takeover's look at the logs times out | Mended |
| [depot-1](depot-1.md) | `retire` lets go of an edge that read turbines while the others were off | Mended |
| [bypassed-vouch](bypassed-vouch.md) | a new primary restates an old value, though a change went round it | Mended |
| [lone-orphan](lone-orphan.md) | switches are unknown until the next view if an edge dies that the farm had dropped | Mended |
| [kept-pause](kept-pause.md) | two answers of "busy" slow a Modbus device until it connects again | Mended |
| [seed-77937006](seed-77937006.md) | a batch gateway speaks for a field gateway's switch under its new id | Mended |
| [ridge-1](ridge-1.md) | beside what a budget has dropped, healthy sensors are `source_silent` | Mended |
| [second-title](second-title.md) | another turbine's export, joined on with no header, was taken for the first's | Mended |
| [keeper-1](keeper-1.md) | a lone HQ whose disk was filled to the last byte paged nobody | Mended |
| [keeper-2](keeper-2.md) | Windows-1252 was read only at a cell's ends | Mended |
| [keeper-3](keeper-3.md) | four forms of file were imported as wrong trends | Mended in part |
| [keeper-4](keeper-4.md) | an HQ machine with a full disk was called down | Mended |
| [keeper-5](keeper-5.md) | after a disk image, an alert of a lost rule got two needless partial records | Mended |
| [keeper-6](keeper-6.md) | three slips of the pages lost what was typed | Mended |
| [keeper-8](keeper-8.md) | an HQ that was put back from a disk image backed up over its later backups | Mended |
| [keeper-9](keeper-9.md) | a signed case said that a rule watched through time whose changes a restore had lost | Mended |
| [keeper-11](keeper-11.md) | after a disk image, `backup` replaced a folder's later backup | Mended in part |
| [count-2](count-2.md) | on a starved farm, an alert's `latest` was from minutes after its end | Mended |
