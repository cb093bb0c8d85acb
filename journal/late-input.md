# Alerts that end up right

## The problem

Release 0.1.0 let a timeout give the final answer. A rule across turbines went on without a gateway that was unheard for 2 s, and never judged that span again.
With half of a farm's gateways away for 5 s, four of four farm-wide alerts were missed and one was invented, with a complete record.
Each patch (witnesses, vouching, stand-ins, spare notes) narrowed one case and added a state. About 45 breaches were known, most with one fault or none.

"Within a second", "never wrong" and "never withdrawn" can't all hold when input is late. So the third goes: an alert has a standing.

## What was chosen

Three rules, and nothing else:

1. **A channel never waits long.** Its source stage goes on by the clock and leaves a hole. Tasks are plain followers, with no idea of silence or patience.
2. **Whatever lands behind a frontier goes through the ledger**, as a late span. That one list drives tasks, cuts and seals.
3. **A task says what its alerts should look like, until the ledger agrees.** It doesn't send events. So a failover, a review and a notice from a split farm are all the same thing: a difference.

## Options

| | Idea | Why not, or why |
|---|---|---|
| A | A settled run that waits at every hole, and a provisional run forked from it after 2 s | The first design. It needs two live runs for as long as a turbine is dead, a way to clone a run, and a committed decision to give a hole up. Input behind the settled run still needs a restart, so it has everything in B as well |
| B | One live run, and a review only when late samples really come | **Chosen.** A hole that is never filled costs nothing more. The price is a replay of one warm-up for each late span |
| C | Tasks within one turbine wait for their source, as in 0.1.0, and only the others go on | Saves B's replay after a gateway's hiccup. But then "late" differs for each task, so each must notice it for itself, also while it is failing over. Dropped on paper after three such cases |

For how a new owner learns of late samples:

| | Idea | Why not, or why |
|---|---|---|
| D | Each waiver has a position in every edge's log, and a new owner asks all edges for what came since | Positions must flow from source stages to tasks across machines, and an edge that is away leaves every waiver open |
| E | A gateway's acknowledgement waits until the late span is committed | Simple, but nothing late could be acknowledged without a quorum |
| F | Each edge audits its own log, and reports what no rightful primary vouched for | **Chosen.** No edge asks another anything. It reports too much after a failover, which costs reviews and nothing else |

A review that always ran on to the present would be simplest. But an edge that returns after an hour reports its last two seconds, and a fifth of the farm's tasks would replay that hour.
So a review stops once it is a warm-up past the late span and has the same episodes open as the ledger had.

## Where this departs from the first design

- **If late input moves an alert's time, the old alert is withdrawn and a new one raised.** An id is a hash of rule, key, severity and time, and so is a window.
  Keeping one id for two times would have meant records whose windows move between revisions.
- **Giving a hole up is not a ledger entry.** It needs none, because samples that come afterwards are listed as late anyway. It is only the moment, 60 s after the hole began, at which "provisional" becomes "confirmed, without this".
- **The horizon is gone.** It said what to hold for lagging rules for up to 15 minutes. A log that keeps everything for hours holds more, and other farms' cuts need no waivers either.
- **Stages log no state.** The log keeps the inputs of long look-backs beyond its budget instead, laid out by kind. An hour of one kind reads in 25 ms.
- **One task serves all versions of a rule that have the same condition.** 0.1.0 handed episodes from one version's task to the next, which late input would have had to repeat.

## Confirming without a second message

An alert may be confirmed only from input that is on two disks. Syncing before the stages run would add up to 100 ms to every alert, and a slow disk would stop alerting.
Raising every alert as provisional and then confirming it would double a storm's bytes on the link.
So a new alert is held while its source's two disks sync at once, for 200 ms at most. On `single`, the median alert still reaches the farm's feed in under 10 ms.

## What was wrong at first

An independent reading found nineteen faults within minutes, and the first two needed no failure at all.

| Fault | Cause | Fix |
|---|---|---|
| Audits fell behind by 0.9 s each second | A standby passes a copy once its primary's report covers it. Each edge's report stopped at its first unpassed copy, and two edges hold each other's copies | Two stamps: one for an edge's own entries, one for all |
| Nine fetches in ten were refused | A fetch asked for the ledger's last index, which source stages reached only once a second | Ask for the last late span's index |
| A report-on-change value could be lost for good | A change that landed between a carry's read and its append was superseded by it, and was not late | A carry counts as a read: the frontier moves first |
| A woken edge invented silences | It went on by the clock before it had read its sockets | Frontiers wait 2.5 s after any pause of the edge's own |
| An alert was confirmed and then withdrawn | A restarted run read only 3 s back, and didn't know of an open hole 5 s before | Always read a whole warm-up, and keep older holes in the waiver where an episode can outlast its cause |
| Alerts near two dead edges stayed provisional for ever | Holes that may be on absent edges were never given up | They are after 3 minutes, and are reviewed whenever the view changes |

Wrong guesses:

- That a durable log makes a gateway's resend useless. With both holders away, it is the only copy in reach, and five old stories said so at once. Recall came back, but now the taker alone drives it.
- That a sample which arrives within 2 s may count as heard at its own time. An 11.4 s outage then hid a `silent for 10s` alert, since the backlog's last 2 s were "timely". It is 250 ms now.
- That sending a doubtful span again is harmless. Every failover then resent up to 5 s of field samples that HQ already had. The farm now asks HQ first, with the span's digest.

## What the seeds and the audit found next

With the stories passing, 19 of the 78 seeds that had once failed on the old engine failed on the new one. Few were in the three rules. Most were things that the old engine did by accident.

| Fault | How it showed | Options | Chosen |
|---|---|---|---|
| A farm with no quorum counted as deaf, though its edges heard every gateway | 9 of the 19: a missed `silent` alert | An edge's uptime as evidence; or entries that kept coming into a log | Entries. They survive a restart, and an edge that is up but cut off from all gateways raises no alert for every turbine |
| Nothing copied what a retired edge held, and a read didn't count it as a lost disk | 4 seeds: a false `source_silent` | | `State.Retired` until every edge has copied. A working edge can't be retired while it may have the only copy |
| A pending alert that only HQ and a dead edge knew stayed pending for ever | 2 seeds | Show it only once on two disks; or HQ hands it back | HQ. A lone edge must still alert |
| How far back a hole can bear on an alert | A fuzz of the tasks: under `for 8s`, short excursions keep a hidden episode open without limit | A day for every such rule, which names stale holes in every alert; or ask the detector | The detector notes since when a key has been restless, and a hole counts from one warm-up before that |
| A fetch could bring late samples before the ledger listed them | The same fuzz: 12 of 1,500 went from confirmed to withdrawn | Keep open holes in the waiver (tried: 6 still failed); or let the source's word wait for the listing | The second. With the row above, 600 of 600 pass |
| A review over samples that had since expired raised an episode a second time | Seeds with a budget of zero | | It takes on the episode that is believed in |
| Overdue entries were sent again whole | On a machine at load 150, one edge's fault tipped a farm into 128 MiB queues for good | Longer timeouts; or a reminder with the ticket's number | Reminders. The connection is ordered, so "I don't know it" is exact |
| A lone edge logged its gateways' two minutes again every 3 s | Two seeds took over 200 s of processor time | | A batch that was never acknowledged is logged once in 30 s |

Another wrong guess: that the rewrite would be smaller. The old middle (pubsub, history, task, field ingest, farm state, cuts and wiring) had 10,900 lines without tests.
The new one had 15,300 before these fixes, and 500 more to convert old folders. What went was special cases. What came was a log on disk, late input and the audit.

Two more were found last:

- **HQ can have samples that the farm has lost.** A recorder sends what is on one disk. If that disk goes, and the gateway has rebooted, the farm's seals differ from HQ's sums for good (551770, in one order of five).
  Making pulls wait for two disks would not have helped, since an entry that finds no second disk is sent in the end. But the uplink sees it exactly: a span that HQ has filled comes back as a gap. It now tells the ledger, and the seals say `rebuilt`.
- **Pulls collapsed on slow machines.** Up to 512 queued behind one encoder, timed out after 10 s, were encoded all the same, and were asked for again. The link was idle with one edge at 100%. A large pull now takes its turn before any work, or is refused.

## The last seeds of promise 8

Seven seeds were left that had a wrong or late alert. They had five causes, and none was where its drawn faults pointed.

| Seeds | Cause | Fix |
|---|---|---|
| 3000142 | An alert's id has no rule version. A cut-off edge's task had run past an edit, found the same sample as its successor, and the ledger let it take that alert over and end it as "the rule was changed". The successor took that for a clear, and rang again | An alert stays with its task. An edit takes effect no earlier than the rule's last committed alert, so none has to change hands |
| 2000317 | The independent arithmetic ended a group's episode 0.7 s into a member's silence, which then lasted 8 s. The engine wants 10 s of that member's own samples | The engine is right: a gap that proves to be a break shows no recovery. The arithmetic was changed |
| 600054 | A run ignored the alerts that stood on lost samples, and three patches kept them standing afterwards. So nothing ever compared them with each other | [A run takes them as given](#alerts-whose-samples-are-lost) |
| 2000004 | After a blackout, recalled spans trickled in backwards. A task reviews its oldest span first, and its pause had doubled to 2 s, for reviews of 1 ms. A clear by hand waited 7.7 s | A task rests for four times what its review took, with its wait for a turn: 0.1 to 2 s |
| 2000118, 2000229 | A feed learnt its source's lag only from samples newer than all before. Five seconds sent newest first looked 1 s late, so every flush left a hole and needed a review | Any sample that the feed has not had counts |

The sweep then found the mirror of the last (4000731, 4001429, 4001769, 4001846). Three backlogs in 90 s teach a feed patience, and it then waited as long at a gateway's real gap,
with later samples already behind it: the first alert after a reboot was up to 8 s late. It now waits half a second from when the sample beyond the gap arrived.
We tried 2 s first, which a 5 s flush still took over its limit. A flush that is sent newest first keeps moving that sample, so it needs no rule of its own.

Reviewing the newest span first would also have mended 2000004. It was dropped on paper: a source that is steadily late would starve an old span for good.

Wrong guesses: that 3000142 came of its backlog's order, and that 2000317 turned on what a returning member may raise. Four of the seven passed on the next commit, in three orders each,
so each had to be played on the commit that had failed.

### Two fuzzes that are cheaper than seeds

About one seed in 1,500 had a wrong alert, at 4 s each. Two tests reach the same code with far more going wrong in a story.

| Test | A story costs | Failed at first | Found |
|---|---|---|---|
| The stages against the independent arithmetic, on sensors that flicker | 3 to 10 ms | 121 of 2,000 groups | Two faults of the engine, and three of the arithmetic |
| Tasks on two edges against one calm pass, with clears, edits, notices, power cuts, and spans that are hidden or lost | 70 ms | 18 of 2,500 | The rows below |

In the engine, a member that returned with a fault between two ticks counted as missing at the raise. If it then went bad, the episode ended at once, and rang again.
That was the third patch to a roll call that lagged its samples by a tick. Where the tests see each member, there is now no roll call: the detector asks its own state.

| Fault of the tasks | Fix |
|---|---|
| A review withdrew an alert that a person had cleared, and stopped before the clear, which now ended another episode | It doesn't stop while such a clear lies ahead |
| Whether that alert stood was read from the ledger, which hears of a withdrawal only once it is sure | The task's own belief decides |
| A review agreed on which alerts were open, but not on which members they waited for | It compares those too |
| An end that a review had moved was held back while other spans were in doubt, and a restart forgot it | Only the reopening of an alert is held back |
| A review's late input was lost with its one disk, and the end that it had moved stayed moved | The span stays in the waiver's doubts until it is on two disks |
| At a rule's end every alert counts as stopped, so a review agreed there with a front that went on, and that put a withdrawn alert back | It can't agree from the stop on |
| A review of a neighbouring span read one that had been out of reach, took it off the list, and stopped before its last effect | Only what a review has gone a warm-up beyond comes off |
| Old holes were handed on by how far the front had come, and a review was given only those that had ended before it. An alert then claimed whole input | The waiver decides for a successor, and a review gets them all |
| A task that started at the present never learnt of the holes before its first review, and an edited rule never learnt that one before the edit was filled | Both take them from the review |

### Alerts whose samples are lost

A review reads what the farm has now, which may be less than what raised an alert. Two edges may be away, or a budget may have run out.

| Option | Why not, or why |
|---|---|
| Let the run ignore the alert, and refuse to withdraw it afterwards | The first design. The run's episodes then differ from the ledger's, and each difference needed a patch: for the rest of the episode, for its end, and for a second review to find that end |
| Don't review a span with lost input | Other turbines' late samples in it would never be judged |
| **The run is given the alert's start and end, as it is given a clear by hand** | One list in `flow/given.go`. What a run believes is then what the ledger has |

A provisional alert that is given while an episode is open is withdrawn only if that episode can't have ended between the two. Otherwise both may be true, and both stand.

Two things went wrong with it. At first a loss counted from the open episode's first alert, and not only in the look-back. A review of the hidden span then stopped before the alert that it had kept: 11 of 3,000 stories.
And a given alert ended at the next tick, since the last samples that the detector had seen were fine. On real processes a lone edge so rang twice for an episode of two minutes before.
It now lasts for the clear time after the loss.

## A doubt is no sample

A Sparkplug node that only reports on change may send nothing for minutes. When its connection is lost, its values are unknown from its last packet on.
That span went through the ledger as late, the review found a gate with no value, and it withdrew a true alert that had been confirmed 20 s before. The stories hid this, because their node pinged.

| Option | Why not, or why |
|---|---|
| Date the doubt from when the loss was noticed | Records would vouch for a value that may have changed |
| Confirm only once the node has been heard again | With a long keep-alive, every gated alert would be provisional for minutes |
| Take any new hole under a confirmed alert as lost input | Moving a fast clock's samples leaves such holes too, and must withdraw |
| Mark the holes that a doubt makes, and take a confirmed alert that lies in one as given | **Chosen.** It is what a run already does for lost samples. Records don't change |

The doubt must be in force at the alert's own time. A change that the node reports afterwards, dated before the alert, ends the doubt there, and so can still withdraw it.

## When a frozen edge's input arrived

In seed 4005637 an edge was frozen for 9 s, and read on waking a request that its gateway had given up and sent elsewhere. That copy counted as heard then, and cut a silence of 13 s to under 10.

| Option | Why not, or why |
|---|---|
| Don't count a resend as heard | A gateway that gets no answer from a lone edge sends nothing else, and is not silent. A live feed also forgets old samples, and can't always tell a resend |
| Date what is read on waking at the start of the pause | The edge knows only that it came during the pause. Too early a time invents silences, and makes a true clock look fast |
| Drop a request whose sender has hung up | The edge may read the request before it sees the close, and it may be the only copy |
| A sample arrives when an edge reads it | **Chosen.** A network that held the request for as long would give the same input, and the same answer |

So the check was wrong to assume that nothing of a sample can arrive after its acknowledgement. It now allows one more instant, the waking, for just those samples that were sent to the frozen edge and given up.
An edge that notices its own stall has since learnt to do better: see [K25](bugs/K25.md).

## Not mended

The other seeds that had been left were mended too: see [the reasons](true-reasons.md) and [the field protocols](reading-field-protocols.md). These remain.

| Where | Sort |
|---|---|
| Seed 4005983 | A `silent` alert is 1 s over its limit when one edge is paused for 2 s. Probably because frontiers wait 2.5 s when the edge goes, and again when it returns |
| Seeds 6000823 and 6001657 | An untrue `value_mismatch`, and an untrue `cause_missing`. Not diagnosed |
| Seeds 6000827, 6001156, 6001562 and 4007122 | Late alerts, the first three by 0.7 to 1.9 s. Not diagnosed |

## The two engines, measured

Release 0.1.0 (c4ef02f) and the new engine (2d27a84) took turns on an otherwise idle AMD EPYC virtual machine of 32 cores, three times each.
Four scenarios ran side by side on one disk, each under `taskset` on 8 cores: `windsnap bench NAME --seed N --json`. The build predates split rules and the fix to pulls.
Every alert in the table ended complete, and the only violations were the late alerts. The new engine lost no acknowledged sample.

| Engine | Scenario | Seed | Late alerts | Picture max, s | Slowest alert at the farm; at HQ, s | M samples a CPU-second | Edge, MiB | Gateways behind, s |
|---|---|---|---:|---:|---|---:|---:|---:|
| New | `single` | 907653889 | 0 | 0.47 | 0.215; 0.53 | 1.17 | 301 | 0.59 |
| New | `whole-farm` | 901589184 | 3,186 | 139 | 2.20; 2.50 | 0.58 | 456 | 2.48 |
| New | `whole-farm` | 642799636 | 2,200 | 139 | 1.87; 2.19 | 0.61 | 455 | 1.90 |
| New | `whole-farm` | 1002373350 | 1,805 | 139 | 2.00; 2.28 | 0.61 | 454 | 1.97 |
| New | `ingest` | 442830472 | 0 | 0.45 | 0.063; 0.36 | 6.21 | 725 | 0.86 |
| New | `ingest` | 690745711 | 0 | 0.41 | 0.008; 0.31 | 6.25 | 702 | 0.73 |
| New | `ingest` | 594161371 | 0 | 0.38 | 0.010; 0.31 | 5.93 | 714 | 0.80 |
| 0.1.0 | `ingest` | 514134800 | 0 | 0.43 | 0.025; 0.33 | 7.18 | 854 | 0.43 |
| 0.1.0 | `ingest` | 468143930 | 0 | 0.38 | 0.021; 0.33 | 8.07 | 846 | 0.42 |
| 0.1.0 | `ingest` | 937021815 | 0 | 0.40 | 0.053; 0.36 | 8.44 | 839 | 0.48 |
| 0.1.0 | `ingest-one-rule` | 789483002 | 0 | 0.44 | 0.044; 0.35 | 16.4 | 529 | 0.65 |
| 0.1.0 | `ingest-one-rule` | 66060479 | 0 | 0.35 | 0.088; 0.39 | 17.9 | 523 | 0.48 |
| 0.1.0 | `ingest-one-rule` | 185807258 | 0 | 0.34 | 0.106; 0.41 | 18.5 | 521 | 0.58 |
| 0.1.0 | `storm` | 897767591 | 0 | 1.04 | 0.259; 0.60 | 0.80 | 309 | 0.56 |
| 0.1.0 | `storm` | 955400122 | 0 | 1.08 | 0.097; 0.45 | 0.78 | 292 | 0.49 |
| 0.1.0 | `storm` | 1012811635 | 0 | 0.97 | 0.086; 0.42 | 0.82 | 312 | 0.47 |

A second sitting played 074e4ab alone. Neither run had a violation, and `wide` had all 32 cores:

| Scenario | Seed | Picture, s | Alert at the farm; at HQ, s | M samples a CPU-second | Edge, MiB | Gateways behind, s |
|---|---|---:|---|---:|---:|---:|
| `ingest-one-rule` | 218889701 | 0.35 | 0.012; 0.32 | 6.12 | 573 | 0.85 |
| `wide` | 701017455 | 7.85 | 0.022; 0.32 | 0.78 | 321 | 0.96 |

Runs that gave no figures:

| Engine | Scenario and seeds | Why |
|---|---|---|
| New | `wide` 308413947, 762969985, 119579572; `site` 380476851 | **Failed to start:** the first generator never caught up |
| New | `busy` 816824857, 977423672, 349799823 | Stopped by the sitting's limit of 375 s, while the checker was reading snapshots |
| New | `peak-failure` 568090587 | The same limit, with 681 alerts complete and 6,030 partial |
| New | `storm` and `ingest-one-rule`, three each | The same limit: they were last in their queues |
| New, second sitting | `storm` 607969065, 711297711, 980709520 | Its limit of 135 s, after 40 s of checking. On 0.1.0 the whole run fitted in that |
| 0.1.0 | `wide` 64865352, 215604290, 1034721902 | Its limit of 135 s, after the story had been played |

So the new engine takes about 30% more processor time for a sample in `ingest`, and 15% less memory. Its pictures are as fast, where they were measured.
It got worse in three ways, and none has been profiled. `ingest-one-rule` takes nearly three times the processor time, and misses its goal of 16 M.
When 6,030 alerts each save the whole farm, 30 to 53% of them are late, where 0.1.0's slowest took 0.09 s in an earlier sitting.
And six farms no longer start on 8 cores and one disk.

In the round with `single` and the first `whole-farm` and `ingest`, the machine's cores waited 95 s in all for the host's, against 1 to 16 s in that sitting's others. That may explain `single`'s alert p99 of 206 ms, but it was not run again.

## Why a whole-farm cut delayed its own storm

The measurements above showed `whole-farm` breaking promise 7, which no simulation could, since virtual time has no processor. A profile of the 10 s after the storm found two causes.

| Build | Change | Late alerts | Slowest, at the farm |
|---|---|---:|---:|
| Before | | 3,118 | 6.1 s |
| Sections found once | Each of a turbine's 55 kinds walked the headers of all 55 in 300 entries, a cache miss each: 16 of 45 CPU-seconds. A record now remembers where its kinds lie. Feeds started 4 at a time, not 16 | 2,701 | 1.35 s |
| Work outside the lock | Feeds were built, and history digested, under the lock that every live entry takes. Feeds that only a cut wants now start one at a time | 0 | 0.96 s |

Each is one run on 8 cores of a busy machine. 0.1.0 took 0.09 s, because its history was already split by kind. What is left is two readers, an encoder and the collector on two threads.
Next to try: one budget for all of an edge's background work, in which a lone alert's small share goes first.

A test run on one thread showed HQ missing the 5-minute deadline for 5,000 of 12,000 records on a slow disk: a batch kept its turn at a processor while it waited for the disk. Records at their deadline now take no turn.
