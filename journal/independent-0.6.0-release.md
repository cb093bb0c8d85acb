# The independent check of 0.6.0

By somebody who wrote none of the engine. [The audit](../audit/README.md) recorded what clients sent and got back while real processes failed and crawled, on every protocol, and judged that record.
It gained crawling machines, twins and 0.6.0's features for this. Each new check catches a planted fault in its tests.

**Not every promise held.** [Three bugs are mended, and two are open](#what-it-found). No acknowledged sample or saved record was lost.
The computer was crowded, with a load of 40 to 300 on 32 cores. Every run had late alerts, so none says anything about promise 7.

## The runs

Thirty-two are counted here, with seeds from 9100001, on `cbaa4004` and on the fixes up to `49713c50`. One of them ended in a crash. The farm has five edges, and 180,000 or 300,000 samples/s.

| Story | Runs that ended | With `-twins` | With `-features` |
|---|---:|---:|---:|
| `crawl` | 15 | 5 | 3, two of them with `-events` |
| `settings` | 3 | 2 | 3 |
| `calm`, `one`, `two`, `most`, `blackout`, `starved`, `mixed` | 13 | 7 | 3 |

## The brief and the twelve promises

The brief's four promises are 1 and 2, 3 and 4, 5 and 6, and 7. Its storm is 9, and its markers 11.

| | Checked by | Result |
|---|---|---|
| 1 One id | 195,070 alerts, in eight feeds, the lists and the downloads | Held |
| 2 Saved means acknowledged | 10,711 revisions, downloaded again after a power cut of every machine, with one of HQ's left off | Held |
| 3 Every alert ends | The time of each alert's first record | Held |
| 4 Partial is true and rare | Each due sample is there or listed, and each reason fits the faults | No complete record lacked anything. Sparkplug switches made records partial needlessly: `history-before-birth` and `twin-switch` |
| 5 No missing cause | 1.15 million derived samples recomputed | Held |
| 6 Contiguous | 17 million raw samples against those sent | Held |
| 7 Alerting comes first | | **Not judged** |
| 8 Alerts end up right | 194,773 episodes from an offline run | **Broken** by `twin-switch`: two missed and one late. One had a false `without` |
| 9 Storms merge | The ids of each storm's alerts that were on time | Held. In many runs few were |
| 10 Acknowledged means kept | Each acknowledged sample of a window, in the last revision | Held |
| 11 Markers fix the cut | Complete records' provenance, and in one run markers suppressed for a minute | Held |
| 12 What is shown is true | Feeds' all-clears, HQ's three lists, and an acknowledgement each second | **Broken** once, by `crawling-all-clear` |

## What 0.6.0 adds

| Promise | Checked by | Result |
|---|---|---|
| [A slow fault](../docs/linked.md) has its onset, worst and latest values, and linked snapshots of its onset and end | 161 courses against the samples sent, step by step | Held |
| Linked snapshots are as whole and lasting as an alert's | 52 onsets, 17 ends and 104 of the oddest sensors, under promises 2, 4, 6, 10 and 11 | Held |
| `record if` saves each episode, and doesn't ring | 446 recordings against the offline run | Held |
| [The event log](../docs/events.md) has each change, on every HQ machine | 451 events of switches | Held |
| [Twins'](../docs/gateways.md#sending-to-two-edges) samples count once | All of the above, on line protocol, JSON and bridged Sparkplug | Held. But see `twin-switch` |
| A slow machine gives up its work, at no cost in answers | One, two or four edges, or one of HQ's, at 2 to 12% of a core | The logs show work moving, and Fleet named a slow edge in five of the six such runs that read it. Which edge, and how soon, was not judged |
| [Settings from HQ](../docs/fleet.md#settings) reach every edge, and no alert is missed | Three changes, while an edge crawled and HQ's machines failed | Held |
| [Receivers](../docs/webhooks.md) get every event, signed, raised first, and a repeat has the same bytes | 3,091 attempts, with one in ten refused | Held |
| The MQTT output is never `ok` during an alert, and ends right | 6,907 states | Held |
| [A case](../docs/cases.md) keeps what it took. Its signed export verifies, and a changed one doesn't | 505 additions, read after the power cut, and nine exports | Held |
| [Headroom](../docs/runbook.md#headroom) is not claimed by a farm that is behind, or has a bare quorum | 1,926 reports | Held. Its amount was not judged |

## What it found

| Bug | State |
|---|---|
| [empty-end](bugs/empty-end.md): an edge crashed just after another had failed | Mended |
| [crawling-all-clear](bugs/crawling-all-clear.md): a crawling edge's feed reported no problem while 6 s behind | Mended |
| [history-before-birth](bugs/history-before-birth.md): a true birth passed for a lost change, and the reverse | Mended |
| [twin-switch](bugs/twin-switch.md): behind two bridges, a gated rule misses a fault | Open |
| [stale-without](bugs/stale-without.md): an alert names input as missing that the farm has | Mended in part |

Seed 9100053 had eight open `edges_away` gaps while one edge restarted for its settings. The logs show the leader stalled for seconds just then, so the reason was probably true. That was not proved, and the check was left as it is.

## Checks that were changed

Each allows more than before. [A reader](changed-checks.md#before-the-release-of-060) has since narrowed two.

| Check | Now allows | Because |
|---|---|---|
| `false-reason` | `farm_down` until a farm's first acknowledgement after a blackout, and not only for 3 s | One took 4 s to elect a leader |
| `needless-partial` | A Sparkplug switch to be unknown while a change of it had yet to be sent | The audit's births can overtake its data, and [that counts as a loss](sparkplug-births.md#before-an-nbirth) |
| `repeated`, `wrong-silence` | A cut-off gateway to be heard until its last request was answered | One was answered 0.3 s into the cut |
| `needless-partial`, `missed`, `wrong` | What `twin-switch` does, only behind two bridges | It is a known issue, with a test of its own. 13 episodes were left unjudged |

A wrong guess: the first unknown switches were put down to an edge's being dropped, and then to the audit's nodes having no will. It was the birth's value each time.

## Not checked

- Any delay, any farm of full size, the link's bytes, and the brief's 45 s marker and 20,000 streams. Those are `bench`'s.
- `no-quorum`, slow networks, and the audit's [own omissions](../audit/README.md#what-it-doesnt-check).
- Real Mosquitto or Telegraf as twins, and a real broker for the output.
- A change of settings that undoes itself, changing a receiver, a farm's own receivers, upgrades, bundles, Handover, search and the pages.
