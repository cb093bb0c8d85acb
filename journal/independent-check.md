# The independent check of 0.4.0

A model that wrote none of the engine listed what the manual promises, recorded what clients sent and got back while real processes failed, and checked that record.
It did so before the engine's last changes, from `42d2542b` on, and again with new seeds (but for 310) on `1ee8fa85`, whose engine is the release's (`dde7fac1`). The counts are of that second round.

**Not every promise holds.** Alerts were late in 13 of 13 audits, and [six smaller or rarer faults](#what-it-found) stay open. No log had a panic, and no machine ended by itself.

Everything ran on four cores of a busy computer, mostly with two or three clusters at once. So the times say little about a farm with machines of its own. The shortage did bring out faults that a quiet run may never show.

## The runs

| | What ran | Faults |
|---|---|---|
| Audit, 13 runs | [The audit](../audit/README.md): 300,000 samples/s, on the batch and line protocols, MQTT JSON and Sparkplug B. It gained OPC UA, Modbus and power cuts for this | Kills, power cuts, freezes, cut-offs, lost disks, slow disks, outages of the link |
| Turbines, 2 runs | Six turbines on node-opcua, encrypted, two of them behind a relay that breaks. Six on Modbus. Each has a periodic sensor and a switch | Edges fail singly in one run, and several at once in the other |
| Features, 2 runs of 9 minutes | Two farms of four turbines on line protocol, one with two links, and three HQ machines. The load is light | Those, at HQ too, and outages of each link for up to 75 s |
| Site, 2 runs | A fleet made with `init` and `join`, backing up each minute to `rclone serve s3` | Ten or so kills each of HQ machines and edges. Then all of HQ is lost, and restored at the standby address |

The last three are throwaway scripts, and are not in the repository.

| Seed | Story | Alerts | Late at the farm | Late at HQ | Other findings |
|---|---|---:|---:|---:|---|
| 9100 | `calm` | 6,286 | 2,705 | 3,483 | 1 `invented-silence` |
| 9101 | `one` | 6,279 | 1,027 | 0 | |
| 9102 | `two` | 6,285 | 40 | 11 | |
| 9103 | `most` | 10,819 | 4,588 | 33 | 19 `needless-partial`, 1 `invented-silence` |
| 9104 | `blackout` | 6,770 | 6,136 | 10 | 1 `wrong` |
| 9105 | `starved` | 6,296 | 1,466 | 756 | |
| 9106 | `mixed` | 6,286 | 26 | 0 | |
| 9107 | `calm` | 6,285 | 0 | 220 | |
| 9108 | `one` | 6,296 | 518 | 0 | |
| 9109 | `two` | 6,285 | 7 | 0 | |
| 9110 | `most` | 6,815 | 71 | 17 | 1 `invented-silence` |
| 9111 | `blackout` | 6,259 | 13 | 0 | |
| 310 | `no-quorum` | 6,284 | 4,045 | 0 | 1 `active-while-away`, 4 `false-reason` |

Each run has a storm of 6,000, which makes up the large counts.

## The twelve promises

The audit's README says how each is checked. Together the runs had 815,553 messages taken, 161,132 polls answered, 87,245 alerts and 4,759 revisions downloaded.

| | Checked by | Verdict |
|---|---|---|
| 1 One id | Each alert's id in eight feeds, the lists and the downloads | Held |
| 2 Saved means acknowledged | Each revision downloaded again after a power cut of every machine, with one of HQ's left off | Held |
| 3 Every alert ends | The time of each alert's first record | Held |
| 4 Partial is true and rare | Each due sample is there or listed, and each reason fits the faults | No complete record lacked anything. **Broken** by `handover-blink`, and earlier by `early-final` and `direct-6` |
| 5 No missing cause | 498,179 derived samples recomputed | Held |
| 6 Contiguous | 6,806,261 raw samples against those sent, and 338,381 in the turbines' runs | Held |
| 7 Alerting comes first | Each alert's delay at the farm and at HQ | **Not shown to hold.** Some were late with no fault, most of them in the storm. After several faults some were 30 s late, and once 162 s. See `K45`, `K62` and `K69` |
| 8 Alerts end up right | 81,616 episodes from an offline run, and 339 in the turbines' runs | None missed or repeated. **Broken** on OPC UA by `invented-silence` twice, and `gate-after-gap` once |
| 9 Storms merge | The ids of each storm's alerts that were on time | Held. The link's bytes were not counted |
| 10 Acknowledged means kept | Each acknowledged sample of a window, in the last revision | Held in these runs. **Broken** on OPC UA by `unkept-notification` in two others |
| 11 Markers fix the cut | Provenance of complete records, and markers suppressed for a minute | Held |
| 12 What is shown is true | Feeds' all-clears, HQ's three lists, and an acknowledgement each second | No false all-clear or dropped action. One alert stayed active for minutes without a quorum, which is `K58` |

## The manual's other promises

| Promise | Checked by | Verdict |
|---|---|---|
| [OPC UA and Modbus](../docs/turbines.md): one edge fails with no loss, and a session is taken up again | The audit's `unread` and `polled-but-lost`, and 540 revisions in the turbines' runs | Nothing was lost unlisted. Busy edges missed many polls, so 243 of 378 records there were partial. Some were still `not_checked` or `not_arrived` when the run ended |
| [Webhooks](../docs/webhooks.md): signed, every event, raised first, and a repeat has the same bytes | 425 messages about 180 alerts, with one in ten refused | Held |
| Escalation: only if unacknowledged, never early, with reminders and an end | 122 alerts paged, 2.0 to 6.4 s after their minute | Held |
| A cut-off farm's receivers: told in 5 to 10 s, by one edge | 49 alerts | Held while no edge failed. With failures it took 3 to 24 s, and one alert reached HQ first after a blackout. **Broken** by `notify-3` |
| [Two links](../docs/link.md#two-links): losing either costs no reconnection | Each was cut in turn. Only four alerts had no machine's fault near them | Those reached HQ within 0.07 s. All the farm's alerts and records were right |
| [Trends](../docs/trends.md): exact, on every machine, also after late samples | 96 rows against the samples sent, with one gateway 165 s late | Held |
| [Access by farm](../docs/access.md#access-by-farm) | 3,625 answers to 39 sorts of request, and 11,088 lines of feeds, searched for the other farm's names and ids | Held |
| `rules apply`: all or none | 121 changes of six rules, with faulty ones among the attempts, and 8,819 reads on any machine | Held |
| [Restoring from S3](../docs/runbook.md#lose-the-hq-site) | 136 alerts, 81,736 samples and 23 acknowledgements, of which the backups had 60 alerts. A revoked token, and clear text in the bucket | Held. Farms were back within 2 s |

## What it found

| Bug | State |
|---|---|
| [note-as-loss](bugs/note-as-loss.md): one kill had 32 days of trends summed again | Mended, and checked again |
| A farm of 24 sensors took 3.3 cores five minutes after its last fault, and fell further behind. Half of HQ's time was in `assemble.withdraw` | Gone once that and `note-as-loss` were mended |
| [direct-5](bugs/direct-5.md): one kill hid five or six of six silences on OPC UA | Mended, and checked again: six of six |
| An OPC UA switch's change gave way to a third edge's later copy | Not seen after the handovers were mended. The audit's server had changed too, so that proves little |
| [direct-6](bugs/direct-6.md): a poll that only the standby had made was dropped | Mended in part |
| [invented-silence](bugs/invented-silence.md), [unkept-notification](bugs/unkept-notification.md), [early-final](bugs/early-final.md), [handover-blink](bugs/handover-blink.md), [gate-after-gap](bugs/gate-after-gap.md), [notify-3](bugs/notify-3.md) | Open. The first five came with most edges failing on overloaded cores |

## Findings that were not the engine's

| It seemed | It was |
|---|---|
| Every edge tells a cut-off farm's receiver | The script gave each edge another address, and so another receiver |
| Complete records lack an OPC UA switch's value | The audit's server stamped unchanged values anew for each subscriber. It now gives their own times, as node-opcua does |
| An episode just after a gap is missed, on OPC UA and on Modbus | The alert before it can't clear in a gap. The audit's new checks were corrected to follow [stages.md](../docs/stages.md), and nobody else has read that change |
| Seed 9100's `invented-silence`, on line protocol | The last sample was sent 232 ms after its time, and the alert counts from that time. The manual allows 250 ms, and the audit 100. The check was left as it is |
| A Modbus switch's alert is 2 s late | Its record lists those 2 s as missed polls |

Two silences in seed 7010 were dated 0.5 and 3.1 s later than the audit allows. Edges were reading seconds late then, which would make them right. That was not proved.
Nor were seed 310's four `false-reason`s settled. Each is an open `value_mismatch` in a last revision. The one that was looked into got its right value 29 s before the run ended, and revisions were by then up to 46 s apart.

## Not checked

- Alerts' delay on quiet or separate machines, and any farm of full size.
- The audit's [own omissions](../audit/README.md#what-it-doesnt-check), among them clocks that step, full disks and the pages.
- Mail, chat and pagers' formats, hours of duty, metered links, and company sign-in.
- Trends of switches, rules on trends, imports, exports, retention and upgrades.
- Real controllers, and any S3 server but rclone's.
